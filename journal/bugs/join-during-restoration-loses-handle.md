# A join during its restoration ends a durable handle

**Found by** an independent test (a model) of recorded histories, once in 1,700 reconnections.

**Symptom.** A node crashes, and rejoins a second later. A reconnection at that moment gets `OBJECT_NAME_NOT_FOUND` without a conflict, and
`durable.not_restored` rises. The window is one round trip, for each of the restoration's two operations.

**Cause.** The old master consumes the guard, or its caching. The requester has applied the move by then, so it drops the answer, and repeats the
operation at the new master, which gets no such guard.

**Fix.** Both steps can be repeated, but only with the same entry ID, so no confirmation is needed and no handle is restored twice.
A guard keeps its caching after the lease's adoption, marked with the caching entry. The old master keeps a consumed guard for 5 s, marked with
the open, and reports it if the bucket moves. Until the requester has the answer, its entries exclude each conflict.

**Limits.** The reported guard is not enforced, because the handle may have released its locks since: a conflicting request that overtakes
the repetition still ends even a persistent handle. A master that fails reports nothing. It needs cluster version 5. The Spin models lack these rules.

**Test.** `RestorationTest.HandlesAreRestoredWhileTheirNodeRejoins`, which counts the repetitions of both steps.

**Open.** An independent tester (a model) reproduced the first limit: a waiter got 16 of 6,000 persistent locks whose restorations ran beside a join. No lock had two holders.
With an enforced guard it got none, but that guard would refuse requests for up to 5 s after its handle's close.

**Expected failure.** `RestorationTest.PersistentLocksPrecedeTheirWaitersWhileTheirNodeRejoins`.
