# Deep paths exhausted the descriptors

**Found by** an independent test of 128 clients that saved files at a depth of 100 on network storage. 7% of the saves failed.

**Cause.** The concurrent verification of a path held a descriptor per name, and the budget has three per job.

**Fix.** A path with more than 16 names is walked by one call.

**Cost.** Its lookups are sequential.

**Test.** `test_change_in_a_deep_directory_holds_no_descriptor_per_name`.
