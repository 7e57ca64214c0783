# An append waited for a silent node's unrelated lock

**Found.** By an independent tester (a model) of the lock state. An append of 4 bytes waited for the death of a node
that held one byte 2 GiB beyond the end.

**Cause.** An append first reserved everything from the end of the file, and a bound delays that instead of refusing it.

**Fix.** It reserves its own range, and everything only after the size has changed meanwhile. So it can still wait if it
races with an extending write.

**Test.** `test_append_does_not_wait_for_a_silent_nodes_lock_beyond_it`.
