# `godwit lock --nonblock` waited for a failing fence

**Found by** an independent test of the command's options while the holder's node could not be fenced.

**Cause.** Only a request with a timeout is withdrawn from a silent node.

**Fix.** The command sends a timeout of 1 ms, and so exits with 7. The libraries' `timeout=0` and SMB's requests still wait, because an error in each failover would break programs that rely on P4.

**Cost.** None.

**Test.** `test_nonblocking_lock_command_fails_instead_of_awaiting_the_fence`.
