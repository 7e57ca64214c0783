# A crash of all nodes undid an acknowledged deletion

**Found by** an independent tester (a model) who reproduced the manual's limits: a deleted file that was still open could be read after a restart.

**Cause.** A pending deletion was only in the memory of five nodes.

**Fix.** It is also an intent in the cluster directory, which every node reads when it joins and after each death. The intent is
written after the link is delete-pending, and removed before that ends, under one lock. In the other order a crash would leave an
intent for a file that clients go on using. Requests for its name wait until the link is delete-pending again.

**Rejected.** An extended attribute is found only by a scan, and symbolic links have none. A directory in each share's root is missed
by an overlapping share.

**Cost.** Three more syncs for a deletion that is acknowledged before its last close, which includes each SMB deletion by disposition.
Requests wait for one listing after each death.

**Tests.** `test_deletion_survives_crash_of_all_nodes` and `test_cancelled_or_completed_deletion_is_not_repeated` in `tests/integration/test_durable_deletions.py`,
and `tests/unit/files/name_recovery_test.cc`. The checkers no longer accept an undone deletion after any fault.
