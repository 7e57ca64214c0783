# An open directory kept the cache age of exclusive storage access

**Found by** an independent test of the operator's tools.

**Cause.** A handle keeps the tree options of its open, and no change of a share ended a lease.

**Fix.** `CacheAgeWatcher` lowers the age in the trees of the open handles, and breaks the node's directory leases.

**Cost.** One pass over a node's handles when a share is added or its age falls.

**Test.** `test_end_of_exclusive_storage_access_applies_to_an_open_directory`.
