# Two mounts of one storage had separate locks if a subdirectory was mounted under another name

**Found by** an independent test of the known issues: a client overwrote a file that had a deny-all handle.

**Cause.** `share add` looked for the directory only under the ends of its own path, and took no match for another file system.

**Fix.** Without such a match it searches the first 2,000 entries of each mount, breadth first, for a probe that it has stored through the other. If a search is incomplete and both mounts have the same capacity, it fails and asks for `--file-system-id`. A large mount whose subtree has a quota of its own, or is read-only, can still go unrecognized.

**Cost.** Up to 4,000 lookups per other mount of the same type, once per new volume.

**Test.** `test_a_second_mount_of_a_subdirectory_has_the_same_locks` and `test_a_mount_that_is_too_large_to_compare_needs_an_explicit_id`.
