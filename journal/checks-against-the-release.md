# Faults that the random tests missed, and the checks that now find them

## Problem

Release `ba1ee5f` passed 87 fault scenarios and 100,000 seeds, and still lost data on CephFS, after storage errors and
after a reconnection. In those tests no call on a share failed, the storage was one kernel's, a fence killed its
target, no client used an old ID, and any request could take 15 s from the latest fault.

## Each new check on the release

The release's daemon, linked with today's fault injector, ran under today's recorder and checker. One run each.

| Scenario | Rules that failed |
|---|---|
| `names-kill` | `old_handle_accepted` 118 times, over both protocols |
| `client-stops-reading` | `session_lost_without_fault` 4 |
| `cloned-node` | `session_lost_without_fault` 32, `saved_data_lost` 34, `lost_update` 26, `stale_write_applied` 16 |
| `lost-writes` | `saved_data_lost` 151, `lost_update` 95, `stale_write_applied` 88, `value_never_written` 82, `stale_size` 3, `stale_data` 1 |
| `storage-retransmissions` | `unexpected_status` 34, `saved_data_lost` 18, `stale_name` 4 |
| `storage-errors` | None that could be attributed to the errors, in 120,000 operations |
| `isolation-silent-node` | `unrelated_request_delayed` 22, up to 4.0 s |
| `isolation-agent-fails` | `unrelated_request_delayed` 11, up to 8.4 s |
| `isolation-staggered-failures` | `late_release` 24, after 18.5 s. No older rule failed |

Every run on the release also reports hundreds of `stale_name` and, with the replacing load, `refusal_without_cause`. Those
are mostly intended changes: a replacing link now keeps the stored letter case, and a rename may replace a file that is open.

The release has no `cephfs` fencing, and the simulator is built from the server's sources. So these ran on the last commit
before each fix:

| Check | Before the fix |
|---|---|
| `cephfs-silent-host` | `saved_data_lost` 1,356, `lost_update` 865, `stale_write_applied` 619, in 54,000 operations |
| Simulator, network storage | A counter lost a saved increment in 65 of 1,000 seeds |
| Simulator, retransmissions | A create, link or rename that took effect was refused in 71 of 1,000 seeds |
| Simulator, failed syncs | A write was lost although its close succeeded in 3 of 1,000 seeds |
| Simulator, failed calls | A share was reported as absent in 122 of 1,000 seeds |

The other faults of the simulator were tried against a defect that undoes their fix, in seeds 1 to 1,000:

| Defect | Failing seeds |
|---|---|
| Handle IDs count from 1 | 937 |
| A fenced mount's failed renewal counts as a success, as one from a cache did | 16; in one, the node answered after it was declared dead |
| A new boot ID is proof of death | 54, most by an answer after the death or by two holders of an address |
| A free lock is proof of death on network storage | None at first, because a kill rarely hit a write. 7 once a trigger killed the process just after a write's lease check |

## Wrong guesses

- **The first `lost-writes` passed on the release.** It reported a loss to the very next `close()`, and the release closed a
  duplicate after each write, so that write failed and nothing was lost. A real writeback fails later, so the next close now only starts it.
  The injector keeps that state in the file offset, which duplicates share and `pwrite` ignores.
- **A simulated fence discarded late writes only once.** A process that was killed after its fence then wrote old data over
  saved data, in 1 of 3,000 seeds. The fault was the simulator's.
- **Two of three reports of an overtaken waiter were the checker's**, after the rule for a session's own locks had changed:
  a refusal that prevents a deadlock ends the wait before its answer arrives, and of two identical shared locks the
  client assumed that the older one was released.
- **A fenced daemon never exited** in one `cephfs-fenced` run. The runner had not mounted `fusectl`, as systemd does, so the
  agent could not abort the connection.

## Found by further seeds

| Finding | Frequency | Outcome |
|---|---|---|
| A member that had stalled a recovery was evicted 14 s later, because the master's own storage had blocked the proposal | 1 of 3,000 seeds | The recovery's completion withdraws the request. One of 9,000 seeds had a variant in which other failures kept the recovery from completing |
| After two power losses of a single host within a second, the first node to start could not prove the death of a member from the boot between them | 1 of 12,000 | Open. It waits until that node starts, or for `confirm-dead` |
| A takeover failed its check that a retained record has no other user | 1 of 20,000 | Open at commit `f040d9c`: seed 120374 |
| Of two waiters that were sent during an outage, the later was granted first | 2 of 20,000 | Open at that commit: seeds 112103 and 112876 |

**Ceph's metadata server deadlocked once**, in about 25 runs of the CephFS scenarios, on version 16.2.15. One client's
lookup of a name waited for a write lock while another client's rename over that name waited for an exclusive one, 6 s
after the last fault had ended. All sessions were open and no capability was being recalled, so the server waited for no client.
Every request in that directory then blocked until the run was ended after 8 minutes. The cause inside Ceph is unknown.
That breaks the assumption that the storage answers, so the scenario then prints `SKIP` with the blocked request, unless an
answer was wrong. The deadlock has not recurred; the detection was tried with a stopped ceph-fuse in its place.

## What the simulator accepts

- Once every daemon on network storage has been killed, `command` fencing can need an administrator. The simulator then creates the `.dead` files after 30 s. That happened in 17 of 2,000 seeds, before joiners
  began to fence each other's predecessors. It now does so only for a cluster of one node.
- Such a joiner's agent can power off a host whose new daemon has just been admitted: 2 of 15,000 seeds.
- A node that stops closes a session whose destination has just failed to open the share.
