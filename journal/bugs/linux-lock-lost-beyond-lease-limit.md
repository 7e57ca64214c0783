# Linux lost a lock at a lease's 1,025th handle

**Found by** an independent test of clients and connectors.

**Symptom.** A mount held `flock` and opened the file 1,030 times. Another mount got the lock.

**Cause.** That open got no lease, and no break. Linux applies a response to the inode, and stopped caching locks without sending them.

**Fix.** A Linux open that cannot join its lease, because that is full or moving, first breaks its write caching.

**Cost.** One round trip, once.

**Tests.** `test_open_beyond_the_limit_of_a_lease_follows_its_break`.
