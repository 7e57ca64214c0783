# A member that is slow, but not silent

## The problem

A node that lost 30% of its packets [stayed a member](bugs/lossy-node-stays-member.md), and requests on all nodes took over 15 s. Evicting such a node was tried and undone,
because every false verdict cost its clients' locks. The remedy must be so cheap that a wrong verdict does no harm.

## Giving buckets away without leaving

| Option | Verdict |
|---|---|
| Keep it absent | An absent node obtains nothing, so its clients stop, and its sessions cannot move |
| A rank in the view | A peer in the previous view can announce the same counters with other ranks, and its messages then count as current. It also changes the log's format |
| **A third state of its presence counter** | Chosen. Placement remains a function of the counters alone, so the rule for moved buckets holds unchanged. To the others, the change looks like a suspicion and a return that they have missed |

`tests/model/takeover.pml` checks this with `DEGRADATION=1`, and `InterleavingTest` changes the state between any two events. The model has two changes per run, so only the latter and a scripted test reach the case in which all present nodes are degraded.

A degraded node is not suspected. It has no bucket to lose, and each return would freeze those that it ranks first for until its marker arrives. If it fails, a conflicting request waits for its eviction, as it would for its bounds. It [gets no record](bugs/requests-wait-for-unrelated-silent-node.md), because every request for that would wait.
A takeover from another node still needs its marker, and a persistent transaction its acknowledgement.

## Who decides

| Signal | Verdict |
|---|---|
| Late heartbeats | They use another connection, and a busy record link stalls far longer |
| The age of record messages | One-way, by a logical clock, so it cannot tell which end is slow; and a degraded node has no traffic by which to return |
| Votes of all peers | Quadratic, and needs agreement |
| **The node probes three peers over the record link** | Chosen. Each answer says whether that peer has been prompt with another one for 3 s, so common slowness and a single slow link accuse nobody. It costs 24 small messages per second and node, at any size |

On busy hosts no link stays prompt for 3 s, so a node whose fastest answer takes 0.4 s needs [less evidence](bugs/slow-node-among-busy-nodes.md) of its peers' health.

A node that is only short of processor time looks healthy once it is idle. It returns, and relapses, which is why the probation doubles.
