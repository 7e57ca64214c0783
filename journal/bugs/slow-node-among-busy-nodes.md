# A very slow node among busy nodes was never degraded

**Found by** one failure of `test_node_with_slow_peer_links_delays_no_other_nodes_request_beyond_15_s` on a loaded host.

**Symptom.** Each message of one node takes 1 s, and the other two nodes are late by 40 ms now and then. The slow node keeps its buckets.
With a pause of one healthy node for 80 ms in every 380 ms, a request on the third had no answer after 40 s. Any busy host could cause that, also in CI.

**Cause.** A peer counted as healthy only if 12 successive probes on one of its other links were answered within 40 ms, however slow the node itself was.

**Fix.** If no answer of a peer arrives within 0.4 s for a whole period, it suffices that this peer has had one prompt answer from another node in the last second.
Common slowness and a single slow link still accuse nobody. The request takes 8.4 s with those pauses, and 8.1 s instead of 10.2 s without them.

**Cost.** One more field in a probe's answer. A peer with release 0.4.0 does not set it, so only the earlier rule applies to that peer.

**Test.** `OnlyTheVerySlowNodeIsDegradedAmongBusyNodes`.
