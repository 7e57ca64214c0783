# A virtual machine whose clock had stopped granted a held lock

**Found** by a review (a model) of the manual, and reproduced with real processes and a preloaded clock.

**Symptom.** A node was paused, fenced without a power-off, and declared dead. After it resumed, it granted a lock that another
node's client held, until it reached a peer or the storage.

**Cause.** The lease was measured only on the boot clock, which had omitted the pause.

**Fix.** A renewal notes both clocks, and the lease ends when either has advanced by 3 s. Answers then wait for the next renewal, which finds
the revocation or the fence. Logons, health checks and the control loop ignore the wall clock, so a step refuses no request and evicts nobody. The resume
timeout stops meanwhile; the simulator showed that repeated steps otherwise ended a detached session.

**Failed attempt.** Any forward step of 100 ms invalidated the lease, for up to three renewals. An independent tester (a model) showed that one
of 200 ms then ended the command of `godwit lock` on slow storage.

**Cost.** A second clock read per check. A forward step of over 2 s delays answers by up to two renewals.

**[Fixed later](../lease-confirmation.md)** for the case that both clocks omit the pause, also while a guest agent has yet to set the wall clock. No local fix exists. Take two runs that are
equal until an instant T, at which the node has a valid lease. In one it is paused at T, declared dead and resumed; in the other it is not paused.
In both, a client then requests a lock. The node's memory, clocks and input are equal, since an SMB request has no timestamp, so its answer is equal, and in the first run a
grant is wrong. It must therefore read something outside the machine between each request and its answer:

| Source | Why it is not used |
|---|---|
| The storage or the peers | A round trip per answer ends all local grants, and every stall of the storage would stop all answers at once |
| The hypervisor's clock, as a PTP device | It needs a driver and a device that the systemd unit hides, and no such machine was available for a test |

A fence that powers the machine off prevents the fault.

**Tests.** `test_resumed_node_without_peers_and_storage_grants_nothing`: `[boot]` failed before, and `[boot,wall]` is an expected failure. `NodeLeaseTest`.

## A larger step still ended `godwit lock` on slow storage

**Found by** the same tester, with a step of 60 s and 0.3 s per storage call.

**Cause.** The node confirmed its lease again only after a renewal that began after the step, and the previous confirmation ended before that.

**Fix.** The client states the send time of each `echo`. A renewal that began after an echo's arrival lasts for 3 s from that send time, on a clock that
the node's pause cannot stop. The node answers such an echo with the longer of the two bounds. All other answers still wait for the renewal.

**Rejected.** A second renewal at the step's detection: it is still too late on slower storage, and two concurrent writes could lower the counter.

**Cost.** The new field `send_time_ns`, and up to 60 samples per session that sets it.

**Tests.** `test_lock_command_outlasts_a_clock_step_on_slow_storage`, which was an expected failure, and `ClientClockTest`.
