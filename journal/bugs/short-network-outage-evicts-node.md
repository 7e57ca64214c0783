# A network outage of 2.3 s evicted a node

**Found by** an independent test of the core, in 5 of 11 outages.

**Cause.** The heartbeats' connection is aborted after 2 s. Its replacement's SYN was lost, and the kernel repeats one only after 1 s.

**Fix.** After a connection's loss, the first eight attempts are replaced after 100 ms without an answer.

**Cost.** On a link with a round trip of over 100 ms, a reconnection takes 1.6 s longer.

**Test.** `DoesNotAwaitTheRetransmissionOfALostSyn`.
