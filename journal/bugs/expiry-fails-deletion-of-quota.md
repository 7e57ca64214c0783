# The expiry of a quota's bin fails the deletion of its directory

**Found by** an intermittent failure of `test_deletion_of_a_quota_shortens_no_period` on a loaded host. A tester's loop of it failed in 2% of 400 runs, and in none after the fix.

**Symptom.** The deletion of a quota's empty directory got `DIRECTORY_NOT_EMPTY`. Nothing was lost, and a repetition succeeded.

**Cause.** That deletion [moves the quota's bin out](inner-bin-keeps-directory.md), while the daily expiry can open the same bin, or remove its empty directories. The move then
found a directory gone, or left one whose deletion was pending.

**Fix.** Both take a lock of the bin's path (`RecycleBin::LockBin`). The expiry holds it for one step, and not while it deletes old days.

**Cost.** One name lock for each directory that the expiry checks. A move that meets the deletion of an expired day can still fail once, and loses nothing. By reading, so can one that
just follows the bin's removal, and a deletion waits for the death of a node that hangs with that lock.

**Test.** `test_quota_is_deleted_during_the_expiry_of_its_bin`.
