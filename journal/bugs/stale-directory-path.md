# A save followed a directory out of its share

**Found by** an independent tester (a model) of file semantics. An operator moved a directory out of the share and put a copy in its place. For 10 s,
saves and deletions succeeded on the files outside the share.

**Cause.** A cached descriptor follows its directory, and was compared only with the equally old cached identity.

**Fix.** `PathResolver::VerifyDirectory` opens the path from the share's root and compares the identity. It precedes each creation,
rename, link and unlink, and each open with a right to modify. An open that only reads can still see the old directory until its name expires.

**Cost.** One more storage job for each of those requests outside the share's root: on network storage, a lookup for each name of the path.
`OpenTakesTwoJobsAndCloseNone` now expects three jobs.

**Test.** `test_change_does_not_follow_directory_out_of_share` in `tests/integration/test_stale_names.py`.
