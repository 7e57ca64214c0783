# Suspected faults under load that did not show

**Found by** reviews of the manual and the journal. Each was tried on real processes, on a host with a load average above 100.

| Suspicion | Run | Result |
|---|---|---|
| An SMB backlog feeds itself | `office-peak` over SMB, 3 nodes on one core, 3,000 clients, 40,000 requests/s offered for 20 s | 5,300/s were served, with no error and no lost session. The backlog ended 6 s after the load, and a listing then took 64 ms |
| An unexplained stall of 30 s after a failure | `failover` with a pause, 3 nodes on one core, 18,000 clients; with a kill, 6 nodes and 6,000 | Stalls of 22 and 12 s, while no recovery took over 1.1 s. Only the failed node was evicted, and its clients lost their sessions. Queueing explains such stalls; the original run has no logs |
| A starved thread blocks the control loop | One node shared a core with four busy processes, and hashed 1,007 passwords at low priority, while a peer restarted 27 times | No suspicion of it and no eviction. That does not exclude the case. The [manual](../../docs/membership.md#timing) treats such a node as paused |
| An ending session keeps its locks during a blocked write | A lock on a database, a blocked write to its journal, and a disconnection | True, and [necessary](five-blocked-files.md): the next holder got the lock only once the journal had the data |
| Memory grows without end under churn | An hour of `scripts/measure-memory` gave 23 to 92 MiB for three nodes, still rising. So directories were created, entered and removed 200 times as fast | Memory stayed between 412 and 450 MiB from 256,000 directories to 614,000. By then a node's 65,536 cached paths were in use, and records expired after 120 s |
| `scripts/compare-samba --nodes 1` fails | Two rounds of all workloads, with 100 clients | No failure. The earlier one's cause stays unknown |
| Ceph's metadata server deadlocks between a lookup and a rename | Three ceph-fuse clients without Godwit, 10 minutes, 315 renames over names that others looked up | No blocked request. The fault is inside Ceph 16.2.15, and was seen once; this run is too short to refute it |
