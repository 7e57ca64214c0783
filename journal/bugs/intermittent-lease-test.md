# A lease test failed intermittently

**Found by** an independent tester (a model) who repeated the suite: `test_file_that_keeps_being_broken_gets_no_lease`
failed 10 of 25 runs with the writer on another node.

**Cause.** The test assumed that only the limit of 16 breaks refuses a lease. A trace of each of its 100 iterations showed two
patterns: 17 leases and then none, or 2 and then none. In the second the writer's node has got a delegation for writes, which
conflicts with read caching. A node that was refused does not ask again for 1 s, and the loop takes less. Whether the
delegation comes first depends on which node is the file's master, so on its inode number. In both patterns each granted lease
was broken before the write's answer, so the server was right.

**Fix.** The test of the limit runs with `records.delegations = false`, and requires at least 17 leases, and at most one more
for each 2 s. It and a second test, with delegations, now also check after each write that exactly the granted lease was broken.
The old test only counted the breaks, and accepted 16 to 49.
