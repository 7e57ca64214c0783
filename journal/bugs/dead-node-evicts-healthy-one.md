# A dead node's last heartbeat evicted a healthy node

**Found.** By the simulator, in 1 of about 61,000 new seeds. The master kept a node that had just died, and evicted the
healthy one that had reported its silence.

**Cause.** Of a failed link's two ends, only the evicted one had to repeat its report. The other counted as heard for
1.5 s.

**Fix.** The end that stays must also be heard anew, one heartbeat interval after the wait began.

**Test.** `MasterFailureTest.LastHeartbeatOfADeadNodeEvictsNoHealthyOne`.
