# A directory near the maximum path size could not be listed

**Found by** an independent comparison of the fixes of access with 0.4.0, under access-based enumeration. A move out of it needs the same lookup.

**Cause.** [The check of a path](../path-access.md) resolves a placeholder name in the directory, whose five letters exceeded the limit.

**Fix.** The name has one letter. A directory without room for that has no reachable entry. No cost.

**Test.** `test_directory_at_the_maximum_path_size_is_listed`.
