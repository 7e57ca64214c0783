# The recycle bin

## Problem

A deleted file was gone until the next snapshot, or for good. A bin must keep permissions, show no name to other users,
and lose nothing if a node dies in the deletion.

Release 0.4.0 made a hard link before the deletion, knew a bin only by its name, and copied a directory at the day's
first deletion in it. About twenty bugs followed from those three choices: see
[entries](bugs/recycle-bin-entry-precedes-deletion.md), [protection](bugs/recycle-bin-known-by-name.md),
[directories](bugs/recycle-bin-outdated-directories.md) and [expiry](bugs/recycle-bin-expires-early.md).

## The entry

| Option | Result |
|---|---|
| Rename into a hidden directory | Atomic, but a desktop cannot reach that directory |
| A hard link before the deletion | Used in 0.4.0. The link exists without a deletion, and a deletion can outlive its link |
| Rename into the bin instead of the unlink | Chosen. An entry exists exactly if its deletion has completed |

The rename can run on a survivor long after the acknowledgement. So the removal target, which the intent stores, names
only the user and the share, and the removing node creates whatever directory is missing. The request creates them too,
before its acknowledgement, so that the usual failures reach the client. A cancelled deletion leaves empty directories.

A node of 0.4.0 would unlink the name. Until the upgrade is finalized, the request therefore adds the hard link as
well. A cancellation keeps that link, because a node of 0.4.0 can complete another handle's deletion with it.

A delete-pending file that is replaced loses its intent with its name, so the replacement links it into the bin.

A rename needs no space once the user has the day's directory: without room for the copies, the file goes directly into
that. Without room for that directory the deletion fails, since nobody can tell which file the user would give up.
Truncation and deletions in the bin still free space. A file that the bin of its project cannot take goes into that of the share.

On uncached FUSE storage, a native deletion two directories deep makes 60 calls, of which 2.4 are syncs (means of 50). With the
hard link it made 44 and 4, and without a bin it makes 8 and 1.

## Directories

Each directory of the path has a *copy*, so one move restores a tree. An attribute has the file ID of its original, so a
second directory of that path gets another copy. The copy follows the original's permissions at each deletion below it, and
gets its complete state when the original is removed: extended attributes, owner, mode and times, copied as they are.
A derived descriptor would be larger than the original's, and would not protect as a mode does.

A copy that the user could not list is private to her until then. A new directory has mode 0600 until it is complete, and
the next deletion completes it.

## Protection

A bin has the set-user-ID bit. Linux ignores it on a directory, no client can set it, and every cached lookup has it, also on
storage without extended attributes. An attribute would have changed the messages of cached entries. So each share knows a
bin without a storage call, and refuses to add to it, to move it, or to change the permissions of its own directories.
Expiry ignores permissions, so it would delete whatever was moved in.

A file keeps its own permissions, and shares need not check traversal. The user's directory therefore has the
[mark that limits its descendants](save-permissions.md). Its permissions follow from the UID in its name, so each deletion and
each expiry can repair them. A directory of another owner that never had a descriptor is not the server's, and is refused.

No rename leaves a volume or a quota, so those have *inner* bins. A listing omits them, as ZFS omits `.zfs`: a client that
repeats a recursive deletion would destroy what its first attempt has put there.

## Expiry

A directory per date makes expiry a comparison of names, and changes no time of the file. The recovery master runs it
once a day, through ordinary deletions, so caches and watches stay right.

The date is the median of the clocks of the members and of the storage: the later median for a deletion, and the earlier one
for the expiry. CephFS has no clock of its own, so a sole survivor there postpones the expiry.

An index in the cluster directory has the paths of the inner bins. The expiry walks a share once, to find those of 0.4.0,
and again if a directory with an inner bin has been renamed.
