# Another client got a Linux program's lock after a crash

**Found by** an independent test with three mounts, of which one holds a lock that another polls.

**Symptom.** The other mount got the lock at 18 of 18 crashes of the holder's node, and at 0 of 15 on a continuously available share. The holder's descriptor then failed, unless
its own read had replaced the handle.

**Cause.** A durable handle's guard yields to any conflict, and recovery is faster than a reconnection. A handle without a lease had no backup at all. Linux reports no lost lock. A program's thread also queries the file
between the open and its locks, so the node took a refused one for a new request.

**Fix.** A Linux handle is durable from its first lock request. The guard of a Linux handle with locks or write caching is enforced for 5 s, which covers the client's second attempt to connect. A query does not end the wait for the locks.

**Cost.** If that client does not return, a conflicting request waits or is refused for 5 s. A granted lock of a handle without a lease takes one more round trip between nodes.

**Tests.** `test_lock_awaits_its_client_after_a_crash`, `test_refusal_of_a_lost_lock_fails_its_descriptor`.
