# Blocked storage calls delay other files

**Found by** a review (a model) of the manual and the journal.

**Symptom.** Five files that FUSE storage blocks stall a node's others, if that mount has the cluster directory. A session that
ends during a blocked write keeps all its locks.

**Cause.** A node leaves the FUSE server's [remaining threads](five-blocked-files.md) to its lease. A session releases its handles
only after all its changes have ended.

**Open.** Not attempted. A second mount for the cluster directory avoids the first.

**Expected failures.** `test_five_blocked_files_delay_no_other_file`,
`test_forced_close_beside_a_blocked_write_releases_other_files`.
