# Checking Windows ACLs in user space

## Problem

On a tree that Samba had written with `acl_xattr:ignore system acls`, version 0.1.0 allowed every
operation to every user, because such a tree has modes 0666 and 0777 and only the kernel checked
access. Where smbd allowed 22 of 48 pairs of user and operation, the answer had to be those 22.

## Who checks what

The descriptor is checked in user space, so that the check can later run on a cached value and holds
in an unprivileged daemon. `godwit-time-access-check` measures it for 1,000 users in 300 groups each.
The cost is one hash lookup per entry, so groups do not matter.

Traversal had three options:

| Option | Calls per open | Result |
|---|---|---|
| None, as in Windows | 0 | A 0644 file in a 0700 directory becomes readable. Rejected |
| Read every directory's descriptor | At least 4 per level | Right, but a deep open costs several times as much, and it denies what Samba allows on a tree with mode 0777 |
| The kernel first, descriptors after a refusal | 0 if the kernel agrees | Chosen |

The third is right because a stored descriptor always comes with POSIX permissions that grant no
more; a randomized test compares the two for every combination of user and groups. The kernel's
refusal stands unless the second lookup meets a stored descriptor, which keeps ACLs that only the
storage knows, such as those of NFS 4. An unprivileged daemon and guests always take the second option.

Reading each possible attribute would cost six calls for a plain file. One `listxattr` replaces them.
It also makes a native stat or listing entry take two calls instead of one: the read-only attribute is
no longer in the mode, and without that call it would be wrong on Samba's files.

Calls for extended attributes and modes, counted on the slow FUSE storage with the native client:

| Request | Without an ACL | Below a directory with an ACL |
|---|---|---|
| Open or stat | 1 `listxattr` | The same, and 1 `getxattr` |
| Create | 1 `listxattr`, 1 `setattr` | 2 each of `listxattr`, `getxattr`, `setxattr` and `setattr` |

The ACL named only Everyone. Entries for users or groups add a POSIX ACL, which costs another `getxattr`.

## Samba's digest

Version 4 of `security.NTACL` has a SHA-256 digest of the POSIX permissions. Its input was found by
trying alignments against four files that smbd 4.17 had written.

- Ignoring it would let a descriptor outlive an administrator's `chmod 600`.
- Following it always would open a tree that was moved to `ignore system acls` by `chmod -R 777`, a
  setting that cannot be seen on the storage.
- Intersecting both has no truthful descriptor to show.

So a mismatch supersedes the descriptor, unless the mode grants everything. Versions 2 and 3 digest
Samba's own translation, which depends on its settings, so they count as they are.

A change writes version 1, which has no digest, then the POSIX permissions, then version 4. The first
write is the commit point. With the digest written first, a crash would have left the old mode in force.

## Smaller decisions

- **The owner's SID** of a new file is `S-1-22-1-UID`. Samba resolves that without knowing Godwit's
  generated SIDs, so the creator keeps access after going back.
- **A save keeps permissions on the server.** Copying them in `godwit put` alone would have left every
  other client that saves by rename. The rule applies only to a source with unchanged inherited
  permissions, so a private file that replaces a public one stays private.
- **A new directory** has mode 0600, not 0700, until its descriptor is stored: otherwise a second
  connection of its creator could add a file that inherits nothing. Others wait for its name lock.
- **The archive attribute** still follows from a stored modification time. Setting it on the write path
  would cost a cluster-wide lock per handle, and miss a clearing by another handle.
- **`user.NTACL` was at first trusted by a root daemon too**, because NFS has no other namespace. That
  was a leak: a user with direct write access, but no read access, could grant itself everything. Ignoring
  the attribute would open a tree that Samba had stored under that name with modes of 0666, so an untrusted one
  leaves only the owner's access. For NFS, a MAC was rejected: it must cover the inode number, or values can be copied
  between files, and then a restore invalidates every descriptor. The sticky bit would prove that the owner
  wrote the value, but it already marks a file in creation. What remains is a mode that only lets the owner write.
- **Two faults that only other setups showed.** An unprivileged daemon failed to `chown` a new directory
  and so never gave it its execute bit; smbtorture found it when it ran against that
  kind of daemon. And an unsupported `listxattr` was taken for a file without attributes, which ignored
  its ACL; each key is now probed in that case.
- **Wrong guess:** that smbtorture only asks for what Windows does. `NON-CANONICAL-ORDER` expects Samba's
  refusal of a denial after a grant, while `DENY1` expects Windows' acceptance. Refusing only an exact
  repetition, which can have no effect, passes both.
