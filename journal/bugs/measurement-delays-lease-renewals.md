# The measurement of a FUSE server delayed lease renewals by seconds

**Found by** a tester (a model), who read the change that sizes the limits on FUSE calls. That change, which no release has, caused it.

**How it showed.** On a FUSE server with ten threads and slow calls, the nodes' leases of 3 s were not renewed in time. The longest interval between two renewals, in one run of 60 s:

| Call, ms | Nodes on the mount | Without a measurement, s | With one, s | Now, s |
|--:|--:|--:|--:|--:|
| 100 | 3 | 0.7 | 4.6 | 1.2 |
| 150 | 3 | 1.0 | 7.2 | 1.5 |
| 200 | 1 | 0.6 | 3.1 | 1.0 |
| 300 | 1 | 0.9 | 4.8 | 1.8 |

**Cause.** The burst had 128 calls however slow they were, and a renewal queued behind them. Slow storage also makes calls wait, which starts a measurement.

**Fix.** A burst has at most the calls that the threads shown so far serve within 100 ms, or within one call's duration, after their current call. A larger one follows while the result grows.
Calls of up to 0.8 ms still get 128 at once.

**Test.** `ServerThreadsTest.SlowServerWithFewThreadsGetsNoLongQueue`.
