# A quota's directory cannot be deleted while it has a recycle bin

**Found by** the author of [the fix](recycle-bin-outdated-directories.md) that introduced it, and confirmed by an independent test on XFS.

**Symptom.** A recursive deletion of a quota's directory ends with `DIRECTORY_NOT_EMPTY`, although its listing is empty. Release 0.4.0 deleted it, unless the
share's root had a quota too. Nothing is lost. The directory can be renamed, and a program with backup intent can delete its bin. The bin of a removed
share inside another share has the same effect, and never expires.

**Cause.** A quota has [its own bin](../recycle-bin.md#protection), which listings omit. Release 0.4.0 used the share's bin, from which no tree could be moved back.

**Open.** Two options were rejected without a trial:

| Option | Objection |
|---|---|
| Rename the directory into the outer bin of its deleter | Other users could no longer reach their deleted files |
| Move each user's days into the outer bin | It takes several renames, which CephFS and an enclosing project refuse |

**Expected failure.** `test_tree_of_a_quota_can_be_deleted`.
