# A restart closed sessions whose destination lacked a volume

**Found by** an independent tester (a model) of the operator's tools. One node lacked a share's mount. A restart of
another node released a lock in that share, although a third node was healthy.

**Cause.** The placement selected the same destination at each attempt, and a forced drain closed a session at its
first refusal.

**Fix.** The source remembers each refusal, and tries the other serving nodes, and then all of them in turn.

**Test.** `test_session_moves_to_the_node_that_has_its_volume` in `tests/storage/test_moves_with_unavailable_volumes.py`.
