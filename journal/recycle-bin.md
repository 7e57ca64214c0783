# The recycle bin

## Problem

A deleted file was gone until the next snapshot, or for good. A bin must keep permissions, show no name to other users,
and lose nothing if a node dies in the deletion.

## Options

They were compared by reading the code; only the last was built.

| Option | Result |
|---|---|
| Rename into a hidden directory instead of the unlink | One call, and atomic. But a desktop cannot reach that directory |
| Rename into a visible one instead of the unlink | The unlink can run on a survivor long after its acknowledgement. That node would have to create directories, and could report no failure |
| A hard link before the deletion | Chosen. The link is durable first, so deletions and their replay are unchanged, and a failure refuses the deletion |

A deletion that is then cancelled leaves the live file with a link in the bin, until that expires. Removing the link
would need state in the handle, and another open that the client's own share mode can refuse. A repeated request finds
its link by the file ID, and adds no second one.

On a full volume the deletion proceeds without the link, because otherwise nobody could free space.

The price is a second name transaction. On uncached FUSE storage, a native deletion two directories deep took 9 calls
without the bin and 67 with it, of which 1 and 4 were syncs (means of 50). A user's first one of all took 240. A share
without a bin pays nothing.

## Privacy

The file keeps its own permissions, and shares do not check traversal. So a private directory around it would not
suffice: a file that was public inside a closed POSIX directory could be opened by its guessed path. The user's
directory therefore has the [mark that limits its descendants](save-permissions.md). The server accepts an existing one
only if the user owns it, and its name has the UID, because names are reused.

The directories of the path are copies with the originals' descriptors, so one move restores a tree. The first version
copied the descriptor as clients see it, without that mark, and so a restored tree published the files that a save had
restricted. `test_restored_tree_keeps_the_limit_of_its_save` has the case.

Clients cannot add names to a bin. Expiry ignores permissions, so it would delete whatever was moved in with a directory.

## Expiry

A directory per date makes expiry a comparison of names, and changes no time of the file. The recovery master runs it
once a day, through ordinary deletions, so caches and watches stay right. For 30,000 home directories on local
storage it took 7 s, and 17 s of processor time on two nodes of a busy host. At first a user could keep a file forever by
making it read-only.

No link crosses a volume or leaves for another project's quota. The file then goes to the bin of the highest directory
that takes it. Finding those bins would need a walk of the share, or a registry. But the failed attempt has already
copied the path into the outer bin, so expiry looks for a bin at the original of each directory that it removes.
If the user deletes those copies, the inner bin waits for the next deletion there.
