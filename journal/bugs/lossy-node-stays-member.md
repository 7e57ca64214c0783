# A node that lost packets delayed other nodes' requests beyond 15 s

**Found by** runs on separate hosts, and again by the independent check: with 45% input loss on one of five nodes, two opens on a
healthy node took 15.7 s.

**Cause.** Only 3 s of unbroken silence evicted a member. The node was suspected and returned eight times in 12 s, and each
change restarted the recovery's timeout.

**Failed attempts.** A member was evicted if the network, and no pause, had delayed the heartbeats on most of its links.
With a threshold of 3 s within 8 s, a request still took 15.1 s, because the busy record link stalls far longer than heartbeats do. With 1 s,
an independent tester (a model) got healthy nodes evicted by downloads on a slow link, and by equal loss on all links. Lost locks are worse than
a late answer, so that was undone. A fix has to judge the record link itself.

Faster retransmission costs no lock, so it was measured on the peer sockets, with five nodes and one run of 40 s each. The table has the longest request on a healthy node.

| Input loss of one node | Unchanged | `TCP_THIN_LINEAR_TIMEOUTS` | Also `TCP_RTO_MIN_US` of 20 ms |
|---|--:|--:|--:|
| 20% | 2.2 s | 2.4 s | 0.4 s |
| 30% | 5.5 s | 4.8 s | 1.7 s |
| 45%, which evicted the node | 5.1 s | 8.8 s | 6.1 s |

Only the second option helps. It needs Linux 6.15 and bounds nothing, so it was not adopted.

**Tests.** `test_node_with_slow_peer_links_delays_no_other_nodes_request_beyond_15_s`, once an expected failure, replaces the retransmissions by a fixed delay.
`tests/promises/check_promises.py --episodes heavy_packet_loss` shows it with real loss in some runs.

## The late answers of seed 91343

`check_promises.py --seed 91343 --duration 420` had reported `late_answer` on shared cores, with three cases untraced. A new run of the same release on 4 shared
cores had 13, all sent and answered within one episode of 30% loss, and none in its other 148 faults. The
histories of the earlier three were not kept, so they are attributed to this cause, not proven.

Both socket options are now set after all, since they cost nothing and remove most of the delay. One run each of `--episodes heavy_packet_loss --duration 200`, with six episodes of 45%:

| | Operations | Late answers | Locks released through a node's death |
|---|--:|--:|--:|
| Before | 830,829 | 5 | 5 |
| After | 1,408,486 | 2 | 1 |

The whole seed then ran once more, with three episodes of 30 to 45% among 169 faults, and violated nothing in 2.3 million operations.

Eviction is the wrong remedy, because it costs locks. Such a member now [keeps its sessions and loses its buckets](../degraded-nodes.md).
