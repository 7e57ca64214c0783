# What the survivors notice of a failure

## Problem

After a crash with 2 million records under `office-peak`, a surviving client stalled for up to 858 ms,
and the survivors' p99 was 340 to 700 ms until the failed node's 1,250 clients had reconnected.

We guessed that logons competed with the backlog in the nodes. A profile by 20 ms intervals showed
instead that the generator's eight processes were saturated for 680 ms, by about 1.5 ms of work per
reconnection, while five cores were idle. The logs showed the rejoin's freeze 5 to 140 ms after the
first thaw, and a third one 12 ms after that: some clients reconnect at the failed node's public address, and
their sessions then return to it.

## Changes

Each row lacks one change, in three alternating runs of `recovery --duration 3` without its final
verification, on 24 nodes and one 32-core virtual machine. Times are in ms. The hypervisor withheld 18
to 25 s of processor time from the batches of runs marked \*, and at most 4 s from the others.

| Variant | Frozen | Longest stall | Survivors' p99 | Last reconnection |
|---|---|---|---|---|
| All changes | 118\*, 75, 72 | 426\*, 245, 284 | 303\*, 127, 159 | 1,286\*, 543, 644 |
| No [retained keys](retained-keys.md) | 258\*, 195\*, 128 | 510\*, 397\*, 312 | 405\*, 298\*, 203 | 968\*, 1,217\*, 640 |
| No delay of the rejoin | 98\*, 73\*, 80 | 1,472\*, 264\*, 198 | 1,663\*, 198\*, 123 | 1,553\*, 926\*, 723 |
| No separate processes for the failed node's clients | 88\*, 84, 77 | 395\*, 336, 281 | 346\*, 311, 263 | 772\*, 693, 593 |
| No deferral of handshakes | 89\*, 79, 67 | 234\*, 187, 174 | 153\*, 117, 98 | 1,016\*, 463, 605 |

- **Deferring TLS handshakes until the thaw** was meant to shorten the freeze. It did not, and it moved
  their cost into the backlog, so it was removed.
- **Delaying the rejoin** gains nothing while the host has spare capacity. Without any, the undelayed
  rejoin froze the cluster for 374 ms, on top of the backlog. The delay is proportional to the
  recovery's duration, so small clusters hardly wait. The failback is delayed in the same way; its gain
  was not measured separately.
- **Separate processes** change the benchmark, not the product. Four of them limited the reconnections,
  so there are now eight.
- **A client waits 1 s before its second attempt at a refused address.** In the profile, the restarted
  failed node was doing about 350 useless handshakes. With 120,000 handles the last reconnection took
  786, 894 and 397 ms, and without the change 663, 904 and 598. Only the third pair was undisturbed, so the
  evidence is weak.
- **The master announces a view to the members.** On 24 machines with MooseFS they had read it up to
  360 ms apart. The freeze fell from 321 to 124 ms, in single runs that include the retained keys'
  gain. At first every view was announced, and a test failed: a destination that had lost the storage
  imported sessions, and was evicted with them. Members therefore still read a handover's view.

## Before and after

Three alternating runs of `recovery --duration 5`, with no violation. The hypervisor withheld 2.5 to 5
cores on average in the first two rounds, in which the p99 was 41 to 430 ms even before the fault.

| | Frozen | First grant | Longest stall | Survivors' p99 | Last reconnection | Overtaken waiters |
|---|---|---|---|---|---|---|
| `b0f90e0` | 284, 339, 141 | 417, 609, 259 | 678, 1,289, 528 | 550, 1,786, 524 | 865, 1,529, 989 | 1, 1, 2 |
| `1218907` | 191, 151, 112 | 373, 214, 240 | 1,853, 406, 256 | 454, 292, 153 | 638, 555, 531 | 1, 2, 0 |

The second row also has the gains of delegations and of the runtime. Its 1,853 ms matches a
[defect](late-waiters.md#a-wrong-assumption) that has been fixed since. Where traced, its overtaken waiters had
no interim answer yet when the next was sent. With 10 million records, one run was frozen for 289 ms, instead of 982.

The survivors' p99 cannot fall below the freeze, during which about half of their requests wait.

## Rejected: no handshakes during a freeze

With 120,000 handles a crash froze the cluster for 55 to 104 ms, and a rejoin mostly for 25 to 42. We guessed
that the nodes spent the difference on TLS handshakes, and delayed those until the thaw. Six later runs, not
alternated with the others, gave 48 to 72 ms, with a median of 69 instead of 61.

## A profile of the freeze with 120,000 handles

A temporary build logged the clock, the processor time and the run queue time at each step of every node, in
`failover` runs of 2 or 2.5 s that killed a member other than the master. The hypervisor withheld up to 0.6
cores. In the second column a frozen node read only its peers' connections. Each figure is the median of
nine runs, and of the nodes unless stated.

| ms since the first node had the view | As shipped | Clients not read |
|---|--:|--:|
| Frozen | 2 | 2 |
| Records discarded and keys reported | 7 | 7 |
| All reports received | 15 | 15 |
| Select step complete | 25 | 24 |
| Merge step complete | 38 | 30 |
| Queue step complete | 44 | 31 |
| Thawed | 53 | 34 |
| The last node has thawed | 61 | 44 |

| A node's ms while frozen | As shipped | Clients not read |
|---|--:|--:|
| Processor time of all threads | 36 | 16 |
| Of that: reporting keys and handling recovery messages | 9 | 9 |
| Of that: TLS handshakes | 5 | 0 |
| The record loop waits for a processor | 6 | 2 |

**Roofline.** A node needs 2 ms to freeze and 9 ms for its 5,000 handles. The six message delays add about 1 ms
on an idle host: 12 ms in all. But five of them are barriers, which wait for the slowest of 23 nodes, and the
host has no spare cores. Our guess of handshakes was wrong: they take a tenth of the freeze. The largest
cost, about 15 ms, is the clients' requests, whose storage calls continue on a frozen node.

| Variant | Runs | Longest freeze of a node: median (range) | Survivors' p99: median (range) |
|---|--:|---|---|
| As shipped | 9 | 58 (38-80) | 80 (48-253) |
| A frozen node polls its peers after every 8 other connections | 6 | 55 (43-69) | 88 (72-141) |
| The failed node's clients wait 150 ms before they reconnect | 3 | 62 (44-71) | 99 (56-120) |
| A frozen node reads no client, for at most 60 ms | 9 | 40 (31-51) | 124 (83-164) |

The variants alternated, and none was kept. The last would meet the 50 ms target in eight of nine runs, but
only by moving work into the backlog: the survivors' p99 was worse in eight of the nine rounds. It also
hides the order in which waiters arrive during the freeze. Merging the Queue and Thaw steps could save
up to 9 ms. That changes the modelled protocol, and was not tried.

## Idle clients of a silent node

On 24 machines the failed node's clients had a new session after 4.4 s at the median, but the last after 7.5 s.
We first suspected the [back-off from slow nodes](overload.md), which would have given over 8 s. The cause was
the reduced load: a client sent a request every 1.2 s on average, and noticed the silence 2.25 s after its next one.
The longest of 100 such exponential intervals is about 6 s. A tickle ACK would have reset the connection, but
that network cannot move addresses, so the clients used fixed ones.

| Option | Verdict |
|---|---|
| Let the benchmark's clients poll | Changes the measurement, not the product |
| A short TCP keepalive | Ends the connection in any brief outage, and a request just before its expiry restarts the wait |
| A shorter silence timeout after idleness | Every stall would cause TLS handshakes, and an idle holder would still not learn of its loss |
| **An echo after 2 s of idleness** | Every session asks another node within 4.25 s. 30,000 idle sessions send 15,000 echoes/s; those of `office-peak` are hardly ever idle so long |

Three alternating runs of `failover` on 24 machines, in ms after the fault:

| Client | First waiter's grant | Median reconnection | Last reconnection |
|---|---|---|---|
| Without the echo | 4,037, 4,067, 4,031 | 4,136, 4,161, 4,105 | 7,942, 8,340, 8,285 |
| With it | 4,169, 4,020, 4,040 | 4,262, 4,091, 4,108 | 4,320, 4,290, 4,206 |

The echoes' processor time was not measured. In the run with 2 million records, the rejoin froze the
cluster for 276 ms, instead of 147 in the earlier run. The joiner had the view 108 ms after the master,
and the other members within 42 ms. The Select step then took up to 137 ms, which we have not explained.

The Python client has no event for a loss, and still sends nothing while idle. The back-off remains too: in
`silent-host`, sessions whose logon had been slow 2 s before the fault leave the node after 8.25 s.

## Complete runs with 10 million records

These runs of `recovery --duration 5` include the final verification, which needed no change. Each found
exactly the expected records enforced and released, and no violation. The earlier 289 ms did not recur.

| Records | Cores withheld | Frozen, ms | For the rejoin | First grant | Longest stall | Overtaken waiters | Peak memory, MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 million | 0.03 | 144 | 83 | 322 | 351 | 0 | 1,384 |
| 2 million | 1.6 | 96 | 63 | 160 | 302 | 1 | 1,378 |
| 10 million | 0.01 | 484 | 282 | 569 | 773 | 2 | 4,959 |
| 10 million | 5.4 | 616 | 375 | 776 | 1,241 | 11 | 5,053 |

The checker accepted the overtaken waiters, so none was known to be queued when the later one was sent.
