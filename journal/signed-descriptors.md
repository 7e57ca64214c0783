# Authenticating descriptors in `user.NTACL`

## Problem

On NFS a daemon that runs as root can store a descriptor only in a user attribute, which any direct writer of the file can set. Version 0.3.0
trusted it if the mode let only the owner write, and it had the digest of that mode. A writer could store one for a future mode, and the `chmod`
that took its access away then gave it full control through the cluster.

## Options

| Option | Verdict |
|---|---|
| Limit the descriptor by the mode | Godwit clears the others' write bits itself, so nobody but the owner could write through the cluster |
| A bit that only the owner can set | The sticky bit marks files in creation, and directories need it for deletions |
| Descriptors in files that only root can write | More calls for each lookup, and they miss direct renames and restores |
| **An HMAC of the value and the inode number** | Chosen. It fits into a digest field that was zero, so it costs no call and no space, and Samba and 0.3.0 still read the value |

[An earlier entry](access-check.md) rejected the HMAC because a copy of a tree voids it. That is unavoidable: a value that is copied to another file is the attack.
`godwit acl adopt` signs a restored tree. The inode's birth time is not covered, because NFS clients differ in whether they report it. So a value applies to a later
file with that inode number, but only with the same owner, group and mode.

The key is a file in the cluster directory. `cluster.secret` can be rotated, and a persistent database is out of reach of `acl adopt`, which needs no running cluster.
Every job that reads permissions needs the key, as it needs the daemon's user ID, so it belongs to the process rather than to an argument.

## Descriptors of earlier versions

An old value and a forged one have the same bytes. Only the time tells them apart.

| Option | Verdict |
|---|---|
| Trust unsigned values until a scan has signed them | The hole stays open on every site that omits the scan, and a file that moves during it is locked |
| Refuse them | Locks everybody out at the upgrade |
| **Trust a value if its file's change time precedes the key's creation** | Both storing a value and the `chmod` that activates it set that time, and no user can set it back |

A write through the cluster sets it too, so the first read of such a value stores a signature. That is a second attribute, because a reader holds no lock, and rewriting the
value could undo another node's change. Snapshots never change, and need none. The same rule accepts a tree after its cluster directory was lost and created anew.

What remains: a file that a program changes directly on the storage between the upgrade and the cluster's first look at it is open only to its owner, until `acl adopt`. So is one
without space for the second attribute. The comparison assumes that the clock of a share's server is not behind that of the cluster directory's; otherwise the old trust lasts for the difference.
