# The simulator began its final check during a stop

**Found by** the simulator, with seed 62015973 of a9760724: the final opens got `USER_SESSION_DELETED`.

**Cause.** The only node had begun a graceful stop 4.5 s earlier, and served while it waited for cached writes. The run took that for a quiescent cluster, and the stop then ended the final session. The server was right.

**Fix.** The final check waits until no node is stopping. A stop that never ends still fails the run.

**Cost.** None measured.

**Test.** That seed, on that commit.
