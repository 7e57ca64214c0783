# Five blocked files on the lease's FUSE mount delay all others (open)

**Found by** a review of the manual, and reproduced with blocked reads.

**Cause.** A libfuse 3 server has ten threads, and a blocked call keeps its thread. A node therefore allows five calls on
open files on the mount of its cluster directory, so that its lease renewals always find a thread.

**Why it is open.** No change was attempted. A node cannot know beforehand which call will block, so any limit is reached by as
many blocked files, and a higher one trades the delay for an eviction, which loses locks. A second mount for the cluster
directory removes the limit.

**Related, and kept.** A session that ends during a blocked write keeps all its locks until the storage answers. One of them can
protect that write, as a database's lock protects its journal, so an earlier release could corrupt data.

**Test.** `tests/storage/test_many_blocked_files.py`, an expected failure.
