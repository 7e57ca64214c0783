# A directory's ACL change stopped its creations beside a silent node

**Found by** an independent tester (a model) of the fixes of failover. Creations on healthy nodes waited until the fence.

**Cause.** The [wait for creations in progress](recursive-acl-misses-new-file.md) locked the directory's whole addition lock. It queued behind a rename
that waited for the silent node, or behind that node's own bound, and later creations queued behind it.

**Fix.** A creation locks one byte, which the hash of its inherited permissions selects, and renames lock another. The change waits for all
bytes but those two, so it conflicts only with creations that have outdated permissions.

**Failed attempt.** A separate lock for creations would still queue them behind a change that waits for the silent node's bound.

**Cost.** Each creation encodes and hashes its directory's descriptor.

**Test.** `test_acl_change_delays_no_creation_beside_a_silent_node`.
