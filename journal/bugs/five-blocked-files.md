# Five blocked files on the lease's FUSE mount delay all others

**Found by** a review of the manual, and reproduced with blocked reads.

**Cause.** A libfuse 3 server has ten threads, and a blocked call keeps its thread. A node therefore allows five calls on
open files on the mount of its cluster directory, so that its lease renewals always find a thread. Commits, address moves and
intents shared those five.

**Fix.** The files of the cluster directory, except the audit log's, have a sixth permit.

**Why the rest is open.** A node cannot know beforehand which call will block, and cannot take a call back from the server.
So each blocked file costs one server thread, and any limit is reached by as many files. Without a limit, ten of them block
the whole mount, and the node loses its lease and its clients' locks. No call shows how many threads a server has left, except
by taking the last. A second mount for the cluster directory removes the limit.

**Related, and kept.** A session that ends during a blocked write keeps all its locks until the storage answers. One of them can
protect that write, as a database's lock protects its journal, so an earlier release could corrupt data.

**Tests.** `tests/storage/test_many_blocked_files.py`. The rest is [a limit](../limits-of-failover.md#blocked-calls-on-one-fuse-mount).
