# Two nodes granted one lock after a third had returned to one of them

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 10,000 seeds reported conflicting exclusive locks (P1).
It was reproduced in a unit test and in the model, not with real processes.

**How it showed.** Of three nodes, C was absent, and A and B had committed an epoch of their own. A then heard nobody. C returned to
B, the two suspected A, and B obtained a lock. C died. A evicted B, and granted the same lock before B was fenced.

**Cause.** A relied on having witnessed all of B's grants. That holds only if B cannot proceed without A, so B's contribution to A's bounds
counted only after an eviction. But any one contribution sufficed, and C's lacked that condition, because C had missed the commit.

**Fix.** If one contribution needs an eviction, the bounds are incomplete until then.

**Cost.** If a node of a cluster of three goes silent between another's return and the next commit, its files wait for its eviction.

**Tests.** `SuspicionTest.ReturningNodeDoesNotLetOneOfTwoNodesProceedWithoutTheOther`. `takeover.pml` now checks that each of two holders
knows the other's lock, which the old rule violates (`OTHER_CONTRIBUTION_REPLACES_EVICTION`).
