# One SMB session's close kept a stopping node from handing over any durable handle

**Found by** an independent tester (a model) of planned moves. An SMB client had a deleted file open, as had an unfenced node. The stop took 30 s, and
another client lost the durable handles that have no backup. A developer (a model) then showed the same with a sync that the storage blocks.

**Cause.** The handover of durable handles and the exit awaited all forced closes. Only a native session's close could be
[interrupted](request-with-effect-costs-session.md).

**Fix.** From 2 s after a stop or forced drain has disconnected an SMB session, and once the evicted nodes' leases have ended, its closes leave the removal of
a name to the background. The deletion is recorded and the file synced by then. After 10 s, a stop also hands over the durable handles that are
ready, whatever a close still waits for.

**Rejected.** Abandoning all closes of the session: the node would exit before their syncs.

**Cost.** An SMB close of a deleted file takes one more turn of the event loop. In such a stop, the session's locks can be released while the name is
still delete-pending.

**Tests.** `test_stop_hands_over_handles_beside_a_close_that_waits_for_the_fence` and
`test_blocked_close_keeps_no_other_sessions_durable_handle_from_its_handover`.
