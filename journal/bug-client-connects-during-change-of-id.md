# A client that connects during a change of a file system ID keeps the old one (open)

**Found by** a developer (a model) who read [the fix for fencing tokens](bug-restore-decreases-fencing-token.md). Its test also showed a double grant.

**Cause.** `share set --adopt-directory` asks all nodes once whether clients use the volume, then obtains a view, and then commits. A tree that connects in between keeps the old ID, so its records have other keys than those of later trees.
Their opens and locks do not conflict, and its tokens can exceed theirs.

**Open.** No fix was built. A second query before the commit, or a second view after it, only shortens the interval. Each node would have to refuse new trees of that ID from its answer until the outcome of the commit, also if it restarts or the registering node dies.

**Test.** `test_client_that_connects_during_a_change_of_the_id_keeps_its_promises`, an expected failure.
