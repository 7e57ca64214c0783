# A transaction that was repeated after 500,000 others applied twice

**Found by** an independent test of the documented limits. Two clients committed that many in 13 s, and the repetition then overwrote a later value.

**Cause.** The store forgot transaction IDs by their count, whereas the libraries repeat by time.

**Fix.** Each batch says how many outcomes to keep. The master includes all that it has learned within 5 minutes, by its own monotonic clock; a node that loads a store counts all its outcomes as new. The libraries repeat a change in a new session only if it is younger than 2 minutes, and otherwise report the lost session. 0.4.0 ignores the new field, and as the master keeps its old limit.

**Rejected.** A limit on the rate alone would have to be 1,700 per second. A log position in each request would protect only programs that send it.

**Cost.** Up to 3 million outcomes, about 140 MB per node, after 5 minutes at 10,000 transactions per second. Beyond that sustained rate, commits wait.

**Tests.** `ARecentIdIsRecognizedAfterAnyNumberOfTransactions`, `CommitsWaitWhileTooManyOutcomesAreRecent`, `test_commit_is_not_repeated_once_the_cluster_may_have_forgotten_it`. The C++ client's limit has no test, because its tests run in real time.
