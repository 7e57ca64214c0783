# Two mounts of one storage had separate locks if a subdirectory was mounted under another name

**Found by** an independent test of the known issues: a client overwrote a file that had a deny-all handle.

**Cause.** `share add` looked for the directory only under the ends of its own path, and took no match for another file system.

**Fix.** Without such a match it searches the first 2,000 entries of each mount, breadth first, for a probe that it has stored through the other. If a search is incomplete and both mounts have the same capacity, it fails and asks for `--file-system-id`. A large mount whose subtree has a quota of its own, or is read-only, can still go unrecognized.

An independent test of that fix found three regressions:

- A third mount that matched only the second got the ID without being recorded as a second mount, so the first mount's shares were refused. A match now stands for the first mount of its ID.
- A volume inside a share was refused beside a large mount or an unreadable directory, although nobody can specify its ID. An incomplete search now refuses only `share add`, and a snapshot starts none.
- On slow storage the search exceeded the command's timeout. It now ends after 4 s, and lists no directory once it has 2,000 entries.

**Cost.** Up to 4,000 lookups per other mount of the same type, once per new volume.

**Test.** `test_a_second_mount_of_a_subdirectory_has_the_same_locks`, and the tests that follow it.

An incomplete search still counted as no match if the capacities differed, as they do under a quota. `share add` now refuses after every incomplete search, and
names both choices. A second large volume of one type therefore needs `--file-system-id`. No test can show that two large mounts are distinct: a mount of a
subtree hides its parents, and FUSE gives no usable source in the mount table. The test is `test_a_deep_mount_of_another_capacity_gets_no_locks_of_its_own`.

A volume inside a share kept the comparison of capacities, and so had the same defect. It is now refused after an incomplete search too, because an administrator can
specify its ID after all: a share of its path gives the ID to its device, and can be removed afterwards. That accepts the second regression above, since the alternative is two holders
of one lock. It also ends the guess that equal capacities mean one volume. Recorded volumes are not examined again. Two NFS 4 mounts with equal options and different devices need no
decision, because Linux would have given one file system one device.

Recognizing the volume's ID attribute when a client enters its directory through the other mount would need no search. It was not built: it comes too late for open files and cached entries, and a copy has
that attribute too.

The tests are `test_nested_mount_of_another_capacity_has_the_same_locks`, `test_nested_export_of_a_large_nfs_mount_needs_no_explicit_id` and `test_a_nested_volume_needs_an_explicit_id_beside_a_mount_that_cannot_be_searched`.
