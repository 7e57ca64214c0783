# A quota's directory cannot be deleted while it has a recycle bin

**Found by** the author of [the fix](recycle-bin-outdated-directories.md) that introduced it, and confirmed by an independent test on XFS.

**Symptom.** A recursive deletion of a quota's directory ends with `DIRECTORY_NOT_EMPTY`, although its listing is empty. Release 0.4.0 deleted it, unless the
share's root had a quota too. Nothing is lost. The directory can be renamed, and a program with backup intent can delete its bin. The bin of a removed
share inside another share has the same effect, and never expires.

**Cause.** A quota has [its own bin](../recycle-bin.md#protection), which listings omit. Release 0.4.0 used the share's bin, from which no tree could be moved back.

**Fix.** A deletion that finds only a bin in its directory first moves each user's files into that user's outer bin, below today's copy of the
directory, and removes the inner bin (`InnerBinMover`). Each step is an ordinary rename, link or deletion, so after a failure every file is in one of the
bins, and the next attempt continues.

| Option | Result |
|---|---|
| Rename the directory into the outer bin of its deleter | Not built: other users could no longer reach their deleted files |
| Rename each day's entries | Built first. No directory can leave a quota |
| Copy each directory, and rename each file | Chosen. CephFS refuses that rename too, so there the file gets a link, and then loses its old name |

**Cost.** That deletion takes a rename for each file in the bin. Their periods start again, and their directories get new modification times. A crash
between a link and its deletion leaves a file twice. A refused deletion of any directory has two more lookups.

**Tests.** `test_tree_of_a_quota_can_be_deleted`, `test_directory_of_a_quota_can_be_deleted_after_the_bin_is_turned_off`,
`test_deleted_quota_leaves_its_files_in_the_outer_bin`.

**Open.** An NFS server refuses both renames and links between its quotas, so only a copy of the data would leave one. The expected failure is
`test_tree_of_a_closed_quota_can_be_deleted`.
