# A storage outage ended moves, logons, resumes and durable handles

**Found by** an independent test of outages of 12 to 90 s during a drain, a stop, a logon, a reconnection and a Python client's write. Clients lost their locks, although no node failed.

**Cause.** The timeouts of a move, a stop, a disconnected handle and a logon ran in real time, and the last reset a connection with other sessions. The Python client took one reset after a long silence as proof that its node was not slow.

**Fix.** They use the [serving clock](../serving-clock.md). The Python client gives a node that was slow 5 s more.

**Cost.** In an outage, SIGTERM of a node with clients takes up to 120 s longer. That bound keeps a node that has lost its storage from delaying its host's shutdown forever.

**Test.** `test_storage_outages.py`, `test_slow_node_may_refuse_an_attempt_after_the_timeout`.
