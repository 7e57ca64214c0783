# A stop drops the deletions of a session that is ending

**Found by** an independent tester (a model) of the fixes for ended sessions: about 1,975 of 3,000 delete-on-close files remained.

**Cause.** A session leaves the node's table before its handles are closed, and a stop waits only for that table and for its own forced closes.

**Open.** No fix has been tried. The stop should also wait for `SessionMessenger`'s releases, but not for one that waits for a failing fence.

**Test.** `test_stop_completes_the_deletions_of_a_disconnected_session`, an expected failure.

**An unexplained relative.** The same tester's `tests/promises/check_promises.py --seed 91343 --duration 420` once reported `deleted_file_opened`: during a partial partition a
delete-on-close handle was closed, opens got `DELETE_PENDING`, and after the eviction the file opened again. 45 directed episodes did not repeat it. That run also had two
`stale_value`, in which a listing showed an unanswered creation that a later stat missed.
