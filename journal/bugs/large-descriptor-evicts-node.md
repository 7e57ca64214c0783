# Large descriptors got a node evicted

**Found by** an independent tester (a model) of permissions: creates whose descriptors named 2,700 UIDs took 25 ms of the record loop each, and 32 connections made it count as stuck.

**Cause.** The POSIX permissions were derived by scanning all entries once per ID.

**Fix.** One pass notes the first grant and denial of each right, per ID and for all, and each class compares those.

**Test.** `test_large_descriptor_costs_linear_time` in `tests/integration/permissions/test_private_files.py`.
