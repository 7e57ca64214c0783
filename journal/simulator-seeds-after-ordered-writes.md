# Seeds from 270109000, on 149ac918

Four of 100,000 failed. These are read from their logs. Neither the server nor the simulator's rules were changed for them, so they still fail.

| Seed | Report | Reading |
|---|---|---|
| 270109245, 270135518 | A node answered after it was declared dead | Both need lease confirmations. The node seems to have been paused between a confirmation's read and its answer. The state that it reports is then from before its death, as with an answer that the network delays. The rule assumes that the check and the answer are one event, so it should compare the death with the time of that read |
| 270157883 | A request overtook a waiter | The waiter's node was paused in the middle of its move, and evicted at 9.7 s. The later request was granted at 10.1 s, and the destination failed the waiter with the retryable error at 11.2 s. The promised order ends once a waiter's node is evicted and can answer no more; whether that held here is not established |
| 270204756 | A request overtook a waiter | After a node was killed in its stop, two requests waited about 0.9 s without an interim answer. The one that was sent 160 ms later was queued 1 ms earlier; the manual promises the order of arrival to within 50 ms. The cause is not traced |
