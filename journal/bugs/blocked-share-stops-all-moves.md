# One blocked or deleted share made a stop lose locks on other shares

**Found by** an independent tester (a model) of the operator's tools, in two forms. While one share's volume did not
answer, a drain never completed, and the stop lost sessions that had never used that share. And a session that had
once used a share could not move after that share's directory was deleted, so a restart closed it.

**Cause.** The destination connected every tree of every session of a transfer, in sequence and without a timeout,
also trees without a handle. One failure refused the session, and one blocked call aborted the whole transfer.

**Fix.** A moved tree is connected at its first use. The roots that handles need are checked by the probe, before any
session is quiesced, with a timeout and one storage job per root. Only the sessions with such a handle stay. After
15 s a forced drain closes just those handles, and moves the session.

The first version also closed sessions for an outdated refusal, during a stall of all storage, which the simulator found.
Now only a new refusal closes anything, and a stop waits until its timeout for a session that has no other handle.

**Cost.** A move opens each root once more. A forced drain waits 15 s for a share that no node can open.

**Tests.** `test_blocked_share_keeps_only_its_own_handles_from_moving` and
`test_stop_keeps_locks_beside_a_deleted_share` in `tests/storage/test_moves_with_unavailable_volumes.py`.
