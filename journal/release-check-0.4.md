# The release check of 0.4.0

Everything ran on one host with 32 cores, beside builds and other tests, at a load average of 40 to 80. No failed run was
repeated to make it pass. **The last round ran on 0b98df4f's server.** It lacks two later changes: three lines for a replayed open
in `durable_opener.cc` (e3ade9ac), and the eviction of a degraded master, below.

## Runs

| Check | Commit | Result |
|---|---|---|
| All fault scenarios but `thousand-processes`, seed 20270110 | e1e574d2 | 123 of 125 |
| The same, seed 20270758 | 0b98df4f | **118 of 125** |
| `thousand-processes`, seed 1, on the idle host | e3ade9ac | Passes |
| `--quick`, seed 1; 31 scenarios of moves, names and saves, seed 7310 | 5ff43611, before a rebase; 24424c3d | All pass |
| The 144 reproductions of 0.2.0's bugs | e1e574d2, 24424c3d, 0b98df4f | 142 each time. One more passes in a full build tree, which the copies were not |
| The 80 reproductions of other releases' faults, without those for Windows and smbtorture | e1e574d2 | 78 |
| 71 of them, without the kernel's | 0b98df4f | 69; the same two fail |
| `tests/kernel` | e1e574d2; 0b98df4f | 65 of 65; 67 of 68 |
| Integration and storage tests | 5ff43611, before a rebase | 2,927 pass, 1 fails |
| The 60 newest of them, 15 times | 0b98df4f | 1 failure |
| ASan and UBSan: 2,386 unit tests, 200 seeds, about 2,900 integration and storage tests without CephFS's | e1e574d2 | No report from the server; two from one test's set-up |
| The same: 917 tests, with multichannel and benchmark loads | 24424c3d | No report |
| TSan: 349 tests and four benchmark loads; 124 tests with multichannel | e1e574d2; 24424c3d | No report |
| 15 fuzzers for 60 s each, and `smb` for 300 s more | 24424c3d | No finding |
| `scripts/quickstart` and `scripts/package` in a new clone, with a shared compiler cache | c49dabfd | Pass |
| Both packages, installed by `dpkg` into overlays: a lock, SMB transfers and a failover | c49dabfd | Pass. The script allowed 3 s for the failover, and 2 of 5 runs exceeded that; the traced one awaited the lease on which `godwit lock` had relied |
| Upgrades from ba1ee5f, 0b22942 and c5d05f01, after a kill of all nodes | c49dabfd | Whole |

**Not run:** any sanitizer or fuzzer on the final server, TSan on the unit tests, and smbtorture's whole suite. The fuzzers with a simulated
cluster execute only 50 to 70 inputs a second. None generates the state of a moved handle, which only a peer sends; `smb` and `rpc` export and import that of connections and pipes.

Each old release stored users, shares, 1,500 transactions, files, links and times, and if it could, groups, ACLs, streams and audit events. Three users'
views of all that were compared through the old Python client. They differ only where the old release was wrong, as in 0.2.0's stale
directory times, and by an audit gap for the kill. Every command, option and configuration key of 0.3.0 still exists.

## Open failures

| Failure | Cause |
|---|---|
| `promises-all-faults` and `promises-streams`: 47 and 37 sessions were lost without a fault | **A defect.** The node with 45% packet loss was the recovery master. It had found itself degraded, and 1.5 s later evicted a healthy node that it alone did not hear. A degraded node now loses the tie between the ends of a failed link. That a tie decided these two runs is inferred from the code, not traced |
| `cephfs-kill`: a forced close answered `OBJECT_NAME_NOT_FOUND`, but ended its session | **A defect.** It reached both copies of a moving session. By the code, each resets its connection, waits for the move, and then finds the session ended |
| `isolation-staggered-failures`, in both rounds: a directory's rename took 18 s | The [known wait for two fences](bugs/request-waits-for-two-failed-nodes.md) |
| `promises-fuse`, second round: two renames took 15.2 s | Two nodes were being fenced by a slow agent, so probably the same |
| `cephfs-isolated-host`: 34 answers took up to 22 s | They stalled from concurrent renames until the next fence. That resembles Ceph's deadlock, but was too short for the runner's proof |
| `packet-loss`: one `refusal_without_cause` | The checker's error, which is not corrected. A conflicting request was pending on the lossy node, but had been sent over 15 s after the fault began |
| `test_refused_reopen_discards_the_cache`: an open got `SHARING_VIOLATION` after a node's pause | Not traced. The guest may have reconnected first |
| `storage_call_count`: a save takes 99 to 105 FUSE requests, against 30. `cephfs_saves`: 27 to 29% of the direct rate, against 60% | Missed targets; the second was timed under that load |
| The set-up of `audit_query_hides_gap` | It expects no `create` event. With that one line adapted, it passes |

## Fixed

- [A Python program could crash at its exit](bugs/python-exit-crashes-in-openssl.md).
- [A drain could reset a client before the answer to its last unlock](bugs/drain-drops-answer-to-last-unlock.md).
- [Public addresses moved back and forth](bugs/addresses-move-back-and-forth.md).
- A move's destination served an address for up to 1 ms before its connections. That was a wrong guess for the next failure, but real.
- Two tests of multichannel failed intermittently. One reconnected at a drained node's own address, and one unlocked before a
  cancellation had reached the master.
- `promises-fuse` took a daemon's deliberate exit on a stale mount for a crash.

The second and third each showed as one failure among thousands of tests. No sanitizer reported a defect of the server, but their slowness
exposed two races.
