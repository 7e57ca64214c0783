# One file's master held the locks of all nodes without a limit

**Found by** a review of the manual. Clients of three nodes could give one file more locks than any node admits for its own.

**Cause.** Each node limits and charges only its own clients, but one master stores all locks of a file. With 24 nodes, one user
could put 75 million there.

**Fix.** The master refuses a lock beyond 4,194,304 per file. Reads and writes are not affected.

**What remains.** Files are spread over the masters by a hash, so a master holds about as much as a node charges. A user who
selects many files of one master can still exceed that. Refusing by the master's total would let that user stop the locks of
every other file there, so that was not done. The cache of names has 256 MiB, and the databases 64 MiB.

**Test.** `test_a_file_has_a_limited_number_of_locks_from_all_nodes` in `tests/integration/test_large_requests.py`.
