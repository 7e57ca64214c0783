# `handle close` released a `godwit lock` under its running command

**Found by** a developer (a model), beside the fix of `session close`. The next holder got the lock while the command ran on, until it ended by itself.

**Cause.** The guard's confirmations named no handle, and only a session's forced close waited for the last one to expire.

**Fix.** An echo can name a handle, and fails once that is being closed. The forced close waits for the confirmed time, also across a move.

**Cost.** That close takes about 3.5 s, and any `handle close` waits 6 s instead of 3 s for a silent node.

**Test.** `test_command_ends_before_a_forced_close_of_its_handle`.

**Regression.** A tester (a model) stopped the holder's node during that wait, and the command answered "not found" for an open handle. A query of sessions is now
repeated if a node has left without an answer, and is incomplete if it then finds nothing (that test's case `stop`).
