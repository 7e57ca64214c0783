# A node whose buckets had moved without its knowledge granted held locks

**Found by** the simulator, with seed 1201: a write was refused for a lock that had been released. A reviewer (a model) of the first fix and an independent tester (a model) of
combined faults then found two double grants, each without the other.

**Cause.** Other nodes had suspected a node and taken its buckets over, which it never learned. It then won the eviction, or they died, and it became active without a witness:

| Through | Since |
|---|---|
| [The takeover without bounds](stop-beside-two-silent-nodes.md), at the end of their leases | 25cd5046 |
| Complete bounds of a node that had returned meanwhile and obtained locks beyond them. It also passed those bounds to a joiner as complete. This needs no failing fence | 0.2.0 or earlier |

**Failed attempt.** 83044e50 required half of the members of the last recovery without an evicted node. That list was empty or outdated after a join beside an unfenced node, and successive suspicions can
replace half of the nodes or more. It did not apply to complete bounds. It also cost a stop its sessions beside a silent majority, and every second stop beside two silent nodes of five.

**Fix.** A takeover needs the contribution of every active node, so of two active nodes one knows of any takeover of either's buckets. A node that has fewer than two active masters, and has lost a member since it
last recovered with three or more masters, omits no other node that was a member since then (`BoundTable::MayHaveUnknownGrants`). That node's bounds stay incomplete for the rest of its absence.

**Cost.** An independent tester (a model) also reached that state with two survivors, one of which was just returning from a suspicion. Such a node waits for that node's return or fence. If it is stopped meanwhile, its sessions lose their locks (`test_stop_of_a_sole_survivor_keeps_locks`, an expected failure). It could rebuild all of its own
buckets without bounds instead, but its clients' reads and writes would then wait too. That was not built at first.

**Later,** it was, because the feared cost is small: only the files of its own buckets were still served, one in N, and only within registrations that end after 1 to 2 s without use. The node raises its own counter
once the leases have ended (`Recovery::MoveDoubtfulBuckets`). That deletes the state in which a takeover is not served, so unlocks and a stop need no fence (`test_sole_survivor_executes_unlocks`). Serving the moved
buckets without an activation would have kept those reads, but an adoption needs the activation, so a stop would still wait. The simulator reaches it in 5% of its seeds.

**Tests.** `unbounded.pml` with `REPLACED=1`, which has both earlier rules as mutations; `OutdatedBoundsTest`; in `IsolationTest`, `SoleMemberServesNone...`, `HalfOfTheMembers...`, `NodesThatJoined...` and
`TwoActiveNodes...`; `test_stop_keeps_locks_beside_a_silent_majority`.

**Review of the tests in 83044e50.** It changed no existing assertion, workload or limit: in the three test files it only added tests, a client class, imports and a constant. Its unit test had no takeover by the
evicted nodes, so it showed the rule and not the double grant. The new ones have that takeover.
