# A stop drops the deletions of a session that is ending

**Found by** an independent tester (a model) of the fixes for ended sessions: about 1,975 of 3,000 delete-on-close files remained.

**Cause.** A session leaves the node's table before its handles are closed, and a stop waits only for that table and for its own forced closes.

**Open.** No fix has been tried. The stop should also wait for `SessionMessenger`'s releases, but not for one that waits for a failing fence.

**Test.** `test_stop_completes_the_deletions_of_a_disconnected_session`, an expected failure.
