# A request waits for one failed node after another

**Found.** By the scenario `isolation-staggered-failures`. Each node's locks are released within 15 s of its own fault,
but a request can be pending for 18.5 s. That is now rare, but remains possible.

**Cause.** The request waits for the first node's bound, delegation or name lock. Meanwhile the second node's clients
wait for the same, and that node fails. What it may hold then delays the request until its death.

**Fix.** Only in part. A master does not register an operation that waits for an absent node. A lock or an open that a live
grant refuses does not wait for a bound. While a node is absent, unused registrations, migrated records and delegations end after 1 to
2 s instead of 5 to 10 s, so the second node's bound has little that it merely used. Afterwards the scenario passed 12 of 17 runs on an
overloaded host, which is no measurable change from 4 of 6.

In the two failing runs that were traced, the second node really had an entry. In one, its waiter got the lock at the first node's
death, and a refusal waited for the confirmation of that grant. In the other, it had a handle of a renamed file, and an open waited to
give it the file's name. The second node's clients can likewise hold a name lock while they wait for the first. P1 forbids releasing
that before the second fence, so a complete fix needs requests that hold nothing while they wait.

**Second fix.** Of 36 further runs, 10 failed, almost all for byte ranges. P1 needs none of these waits:

| Wait | Now |
|---|---|
| Behind the second node's suspended request, which can never be executed | An eviction discards those |
| For what the second node had registered as the new master, but never obtained | It narrows that every 100 ms |
| A refusal, for an evicted node's confirmation of its lock | It needs none: that node never reports again |
| The first node's client, for its 8 s attempt at the second node's address | Its node's restart resets that timeout |

A narrowing after another node's use also omitted the master's own held waiters, which it could later grant unregistered. It now includes them.

**Failed attempts.** An eviction also removed that node's queued waiters. No request on a healthy node was then late in 36 runs, but 7 of 5,000 seeds
failed, because a waiter keeps its position until its node's death. The retryable error does not help, because clients repeat the request. An exact answer needs the
master's own clients' grants to be replicated, which was not tried.

Removing such a waiter is also unsafe: the first node can have handed the lock off to it, and P1 then needs the second fence. If both nodes hold a
shared lock, no design avoids the two waits, and P3 and P4 allow them. They are avoidable only where the second node has no grant.

**Cost.** During an absence, a file that was idle for 1 to 2 s needs a round trip at its next use.

**Tests.** `test_refusal_by_a_live_holder_does_not_wait_for_a_silent_node`, `IsolationTest.OpenThatALiveHandleRefusesDoesNotWaitForABound` and
`IsolationTest.RequestThatWaitsForOneNodeDoesNotWaitForTheUnusedScopeOfTheNext`.
For the second fix, `SecondFailureTest`, `SessionTest.RestartOfItsNodeEndsASlowAttemptAtAnother` and `IsolationTest.RefusalNeedsNoConfirmationByAnEvictedNode`. The scenario has no `unmet_rule` any more.

## Third fix

The scenario still failed 2 of 107 runs. One of those, and the directed test, showed waits that P1 does not need:

| Wait | Now |
|---|---|
| Behind the second node's waiter, which got the lock at the first node's death | The master withholds a grant to an absent node's waiter. It sends that at the node's return, or releases it once its lease has ended |
| An open of a renamed file, for the death of each absent node that has it open | Its repeated propagation waits only for their leases, as its first one does |
| A sharing violation, for an evicted node's confirmation of its open | It needs none, like a refused lock |

This avoids both faults of the failed attempt. A waiter keeps its position while its node can answer. No successors are named during an absence, and a grant is released
only if its origin has stated since then that its hand-offs are in their records. The simulator's rule for the order of waiters now ends at that lease's end.

**Cost.** No hand-offs while a node is absent, and one message between each two present nodes per epoch of an absence.

**Still open** if the second node is the file's master, as in the other failing run. Its registration covers its own clients' waiters, and nobody knows whether it
has granted them. Omitting them would let later requests overtake them after a false suspicion. A fix needs a second kind of registered range that only keeps a position,
and a round trip before each such grant or hand-off. That was not built.

Afterwards the scenario failed 2 of 63 runs on a loaded host, which is no measurable change. In both, the second node had a deleted file open, and its close waited
for the first node. An SMB open of that file then waited for both. The second node may be unlinking that name, so this wait needs its fence.
`test_deleted_name_waits_for_only_the_first_of_two_failed_nodes`, an expected failure, shows the two waits for that name, with a native client that repeats its open.

**Tests.** `WithheldGrantTest`, `tests/model/withheld_grant.pml` and `test_request_waits_for_only_the_first_of_two_failed_nodes`, whose case `[3]` is an expected failure.
