# `acl restrict-traversal` stopped at a snapshot

**Found by** an independent tester (a model) of permissions and the operator's tools: the command failed at the first file of a read-only
snapshot, and never reached the share's root.

**Cause.** Its walk returned at the first error.

**Fix.** It and `acl adopt` continue, name each failure, and sync each change. A snapshot cannot be corrected, so there the node grants
execution only with reading.

**Test.** `test_command_continues_after_a_read_only_snapshot` and `test_right_to_execute_reads_no_version`. For two of that tester's leads,
`test_command_reports_a_failed_sync` and `test_command_takes_an_inherit_only_generic_right`.
