# Nested project quotas changed each other, and files escaped them

**Found by** independent tests of administration and of users' reports, on XFS.

- `quota set` of a nested share, or of a directory that was moved out of a quota, changed the limit of the outer or former quota.
- After `none`, or after a repeated `quota set` whose node had crashed, files counted for no quota or for the outer one.
- A quota's directory could not be renamed inside another quota, and an open file in it could not be replaced.
- The directory of a removed share could not be deleted, because of its list of quotas.

**Cause.** Any project ID that differed from the parent's counted as the directory's own, a share's root had no parent, and renames ignored projects.

**Fix.** A directory records the project that it owns. `none` gives its files to the enclosing project, and so repairs what 0.4.0 has left. Renames keep each file in
its directory's project; see [the design](../quotas.md#enforcement). The directory of hidden links is in no project, and a deletion removes an unused list.

**Cost.** A rename between two directories makes one more call on local storage, and about twelve where project quotas are enforced. A directory's rename out of a
quota now fails with `NOT_SAME_DEVICE`. After a crash inside the rename of a quota's directory, its new entries count for the outer quota until the next `quota set`.

**Test.** `tests/kernel/test_nested_quotas.py`.
