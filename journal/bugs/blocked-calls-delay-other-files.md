# Blocked storage calls delay other files

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A blocked write delays the end of its session, with all its locks, and its client's other tree disconnects. Five
blocked files on the cluster directory's FUSE mount stall a node's other files.

**Cause.** A session or tree closes its handles only after all of the session's changes have ended. A node leaves the FUSE
server's [remaining threads](five-blocked-files.md) to its lease.

**Open.** A tree without handles no longer waits. A second mount for the cluster directory avoids the stall.

**Expected failures.** `test_forced_close_beside_a_blocked_write_releases_other_files`,
`test_tree_disconnect_does_not_wait_for_another_share`, `test_five_blocked_files_delay_no_other_file`.
