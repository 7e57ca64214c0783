# The stop of the last node requested no cached writes

**Found by** an independent tester (a model) of the operator's tools, with SIGTERM to one node or to all, as in an upgrade.

**Cause.** Only a forced drain broke write caching. A stopping node without a successor still serves, so it exited at once.

**Fix.** Such a node breaks the write caching of all handles, durable ones included, and waits up to 5 s. It also waits for a disconnected durable
handle to reconnect, because a node that stopped just before can have disconnected its client.

**Second fix.** Another independent tester (a model) showed that new durable opens still got write caching during that wait, and lost it at the exit. They now get none.

**Not broken.** Linux's leases. That client sends its cached writes after the restart, and needs the file's state for that, which a stop stores only for a handle with write caching.

**Cost.** Up to 5 s in such a stop. SIGINT still requests nothing.

**Tests.** `tests/integration/smb/test_last_stop.py`.
