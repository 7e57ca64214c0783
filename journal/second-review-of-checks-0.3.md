# Second review of the checks, before release 0.3

A developer (a model) that had written none of these checks or fixes continued [the first review](review-of-checks-0.3.md).

## Allowances

| It accepted | Now |
|---|---|
| The independent check: any early `LOCK_NOT_GRANTED` on two files | One instant must have no blocking lock, and a conflicting waiter that a later lock of the same session blocks. The request keeps its position until then |
| Its runs on streams needed no delegation, recall or hand-off | They need all three |
| It accepted any retryable error | That needs a concurrent fault, and a blocking lock's timeout |
| An unanswered open explained every open of a deleted file for 15 s. This was in the independent check, not in the simulator | It explains one creation, before its node's fault has ended |
| `BAD_NETWORK_NAME` and storage errors on all nodes, while one was unmounted or fenced | Only on that node |
| An unanswered forced close explained its session's loss, and ended its grants, at any later time | It explains nothing if the session answers 15 s later |
| No `late_release` for a blocked file, or after a fault of the request's node | The 15 s count from that fault, or for the blocked requests alone from its end |
| Ceph's deadlock excused every late answer of the run | Only those from the start of the blocked request. This path ran once, with a paused Ceph client as the deadlock |
| A name stayed for 15 s after a close had reported an error | The manual allows that while the unlink fails. It must be gone 3.5 s after the errors end, and in the simulator at the instant of the unlink. 15 s is still the maximum |
| A lock's retryable error without a fault | Only during a recovery, as P4 says. A first version demanded a fault, which `replacing-drain` refuted |
| A failure explained a session's loss for 3.5 s after its end, which covered the failback | It ends no session that answers after the node's exit |
| A stop, or a destination's death, explained the loss of the source's native sessions | Only of its SMB sessions |
| A stat with one file's size and another's time | Both must be of one file. One change can still update them at different moments |

One rule was too strict: the exit of a node that the slow test agent kills counted as a crash. It may now follow by that agent's 8 s.

## The load

`scripts/fault-test` had hard links on CephFS, changes of shares, unmounts and restarts of all nodes. It lacked leases, durable handles,
streams and locks of several ranges, which the `promises-*` scenarios add, and SMB sessions in drains, which three `*-smb` ones add.
`scripts/test` runs locked updates and saves under faults on tmpfs, FUSE and CephFS, and now `promises-restarts`.
