# A request waits for one failed node after another

**Found.** By the scenario `isolation-staggered-failures`. Each node's locks are released within 15 s of its own fault,
but a request can be pending for 18.5 s. This is open.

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

**Failed attempts.** The retryable error does not help, because clients repeat the request. An exact answer needs the
master's own clients' grants to be replicated, which was not tried.

**Cost.** During an absence, a file that was idle for 1 to 2 s needs a round trip at its next use.

**Tests.** `test_refusal_by_a_live_holder_does_not_wait_for_a_silent_node`, `IsolationTest.OpenThatALiveHandleRefusesDoesNotWaitForABound` and
`IsolationTest.RequestThatWaitsForOneNodeDoesNotWaitForTheUnusedScopeOfTheNext`. The scenario keeps its `unmet_rule`.
