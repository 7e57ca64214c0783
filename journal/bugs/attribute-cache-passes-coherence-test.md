# Storage that caches extended attributes passed the test between nodes

**Found by** a review of the manual, which required such storage not to cache them.

**Symptom.** On storage other than NFS that refreshes its cache of extended attributes only at a stat, a node could use an outdated security descriptor or stream.

**Cause.** The test read the file's metadata before its attribute. A node does that only on NFS.

**Fix.** The test reads the attribute first, except on NFS. A share on such storage is refused.

**Cost.** Two more calls in the test.

**Test.** `test_a_volume_that_caches_extended_attributes_until_a_stat_is_reported`.
