# A join during its restoration ends a durable handle

**Found by** an independent test (a model) of recorded histories, once in 1,700 reconnections.

**Symptom.** A node crashes, and rejoins a second later. A reconnection at that moment gets `OBJECT_NAME_NOT_FOUND` without a conflict, and
`durable.not_restored` rises. The window is one round trip, for each of the restoration's two operations.

**Cause.** The old master consumes the guard, or its caching. The requester has applied the move by then, so it drops the answer, and repeats the
operation at the new master, which gets no such guard.

**Open.** The old master could report a consumed guard until the requester confirms the restoration. That confirmation would then have to reach
every later master, or the handle could be restored twice.

**Expected failure.** `RestorationTest.HandlesAreRestoredWhileTheirNodeRejoins`.
