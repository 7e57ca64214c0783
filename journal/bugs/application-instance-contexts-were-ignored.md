# An application instance's version was ignored, and its ID needed a durable request

**Found by** an independent test of the code against MS-SMB2.

**Symptom.** After a failover, the previous host's open closed the new host's handle and overwrote its data. Without a
`DH2Q` context, the new host got `SHARING_VIOLATION`.

**Cause.** The version context was not parsed, and the ID only as a part of a durable request of version 2.

**Fix.** Both are parsed for each open. One whose version is absent or not higher fails with `FILE_FORCED_CLOSED`. A
node of release 0.4.0 still compares no version.

**Test.** `ApplicationInstanceWithoutAHigherVersionFails` in tests/simulation/cluster/moved_end_test.cc, and
`test_instance_needs_no_durable_request`.
