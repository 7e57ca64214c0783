# A join during its restoration ends a durable handle

**Found by** an independent test (a model) of recorded histories, once in 1,700 reconnections.

**Symptom.** A node crashes, and rejoins a second later. A reconnection at that moment gets `OBJECT_NAME_NOT_FOUND` without a conflict, and
`durable.not_restored` rises. The window is one round trip, for each of the restoration's two operations.

**Cause.** The old master consumes the guard, or its caching. The requester has applied the move by then, so it drops the answer, and repeats the
operation at the new master, which gets no such guard.

**Fix.** Both steps can be repeated, but only with the same entry ID, so no confirmation is needed and no handle is restored twice.
A guard keeps its caching after the lease's adoption, marked with the caching entry. The old master keeps a consumed guard for 5 s, marked with
the open, and reports it if the bucket moves. Until the requester has the answer, its entries exclude each conflict.

**A second report.** At first the reported guard was not enforced, because the handle may have released its locks since. An independent tester (a model) showed
that a waiter then got 16 of 6,000 persistent locks whose restorations ran beside a join. Enforcing it always would refuse requests for up to 5 s after its handle's close.
A requester's unanswered operations precede its marker, so the new master knows whether the restoration is repeated before it serves. It enforces the guard exactly then.

**Limits.** A master that fails reports nothing. The fix needs cluster version 5.

**Tests.** `RestorationTest.HandlesAreRestoredWhileTheirNodeRejoins`, which counts the repetitions of both steps, and `PersistentLocksPrecedeTheirWaitersWhileTheirNodeRejoins`.
