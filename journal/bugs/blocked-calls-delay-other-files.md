# Blocked storage calls delay other files

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A blocked write delays the end of its session, with all its locks, and its client's other tree disconnects. Five
blocked files on the cluster directory's FUSE mount stall a node's other files.

**Cause.** A session or tree closes its handles only after all of the session's changes have ended. A node leaves the FUSE
server's [remaining threads](five-blocked-files.md) to its lease.

**Fix.** A tree waits only for its own requests, unless one of its handles has a lock, denies reading or writing, or deletes its file. Programs protect other files with those.

**Limit.** For that reason an ending session keeps its locks: if it released a database's lock while its write to the journal is blocked, that write would land after the next holder's. An expected failure that demanded this release was
wrong, and `test_ended_session_keeps_its_lock_until_its_write_has_landed` asserts the opposite.

**Tests.** `test_tree_disconnect_waits_for_another_share_only_with_a_lock` and `tests/storage/test_unrelated_requests.py`.

**Open.** [Every limit on concurrent calls](../limits-of-failover.md#blocked-calls-on-one-fuse-mount) has a number of blocked files that reaches it. A second mount for the cluster directory avoids the stall.

**Expected failure.** `test_five_blocked_files_delay_no_other_file`.
