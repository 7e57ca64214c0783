# A crash beside a paused recovery master ended idle persistent handles

**Found by** an independent test (a model) of [guard validation](../guard-validation.md), which missed this case. Of 60 handles, 22 were lost on three nodes, and 15 on four.

**Cause.** The recovery master declares the death as soon as it resumes. It has its buckets back by then, but is not yet active, and its
successor discarded each backup of a master that is not active.

**Fix.** That successor starts the guard, and the master validates it. No third node can have served the record: one that has not
learned of the return takes the successor for the master.

**Test.** `RestorationTest.IdleHandlesSurviveACrashBesideAPausedRecoveryMaster`.
