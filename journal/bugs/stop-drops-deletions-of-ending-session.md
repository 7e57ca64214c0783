# A stop dropped the deletions of a session that was ending

**Found by** an independent tester (a model) of the fixes for ended sessions: about 1,975 of 3,000 delete-on-close files remained.

**Cause.** A session leaves the node's table before its handles are closed, and a stop waited only for that table and for its own forced closes.

**Fix.** When a stop would otherwise be complete, it waits for the sessions that are closing their handles at that time. That also applies to the last enabled node.

**Cost.** A close that the storage blocks prolongs a stop by 10 s, and one that waits for a failing fence by 2 s. The log then warns that files can remain.

**Tests.** `test_stop_completes_the_deletions_of_a_disconnected_session` and `test_stop_does_not_wait_for_an_ended_sessions_deletions_beside_the_fence`. The tester's 15 cases pass.
