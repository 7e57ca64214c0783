# One file's master held the locks of all nodes without a limit

**Found by** a review of the manual. Clients of three nodes could give one file more locks than any node admits for its own.

**Cause.** Each node limits and charges only its own clients, but one master stores all locks of a file. With 24 nodes, one user
could put 75 million there.

**Fix.** The master refuses a lock beyond 4,194,304 per file. Reads and writes are not affected.

A user who selects many files of one master could still exceed that. So a master with 8,388,608 locks grants further ones only in files with up
to 64, which keeps other users' documents usable, and none at twice as many. The cache of names has 256 MiB, and the databases 64 MiB.

**Test.** `test_a_file_has_a_limited_number_of_locks_from_all_nodes` in `tests/integration/test_large_requests.py`, and `MasterCapacityTest`.
