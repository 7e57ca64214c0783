# Traverse bypass, hidden entries and privileges

## Problem

A tree that was copied from NTFS denied its own users. Microsoft's ACL for roaming profiles gives no right to traverse the
root, because every Windows account has the privilege to bypass that check. Backup programs could read nothing that the
administrator's account was not granted, and no client could read or set a SACL.

## Traverse bypass

| Option | Result |
|---|---|
| Bypass everywhere | An upgrade would publish every file that only its directory protects |
| A setting per share, for directories with a stored descriptor | Still publishes a file of mode 0644 below a directory that `acl set` has closed without `--recursive` |
| The same, and only a stored descriptor reaches past a closed directory | Chosen |
| Every directory below the closed one must have a descriptor too | Refuses a file that was explicitly granted, if a directory between has only a mode |

The walk keeps one bit: whether the user may traverse the last directory that had a stored descriptor. While it may not, an
entry without a descriptor is refused, and so is a change in a directory without one. The values are those that the walk had
already read, so it costs no call or message (`BypassAndBackupIntentAddNoStorageCall`).

The first version applied that rule to administrators too. The first test then could not give a file its first descriptor
after it had closed the directory. They are exempt now; backup intent gives them the same data anyway.

The share stores the time of the switch, not a flag. An administrator who corrects the ACLs and then turns the check off cannot
correct the snapshots, so older ones keep the check. Records of earlier releases lack the field, which means "check", so
an upgrade and a restore need no migration.

Jobs with the user's credentials needed no change. They open a name relative to its parent's descriptor, and already repeat a
refused call as the daemon if the file or its parent has a stored descriptor.

## Backup intent

| Option | Result |
|---|---|
| A flag in `OpenOptions` and in `Handle` | Each access check, the path walk, each job and each copy of a handle's state would have to pass it on |
| A copy of the tree, without credentials | A write as root keeps a file's set-user-ID bit, and new files would be root's |
| A copy of the tree whose token has the intent, and a reserved bit of the access mask that selects it | Chosen |

Every check already takes the tree, and every copy of a handle's state has its access, so a reconnection needs no code. It
selects the tree again, and so fails once the role is revoked.

The bit had one wrong effect. `MakeLeaseOptions` treats any right that it does not list as data access, so an open for attributes
with backup intent broke leases. Windows sends that intent with most such opens. Reading every use of the mask found it; no test had.

Backup and restore are one role, as in Windows' Backup Operators. The share's read list gives an account that can only back up.

Before backup intent, an administrator had to change a file's permissions to read it, which left a `set_acl` event. So the intent has an event too:

| Record | Result |
|---|---|
| Only an open that would otherwise fail | Needs a second path walk and access check, without the intent |
| Only opens of a file's data | Misses the listing of a private directory, and a creation in it |
| Every open | Windows opens each file that it displays for its attributes, and a compound query of them opens no handle |
| Every open that can do more than read attributes | Chosen. It is decided from the request and the token |

## Hidden entries

A listing's values had no permissions, neither from the storage nor in the master's reply. A hiding listing now requests them, and
stores them in the record. A reply ends at 256 KiB of permissions. We did not deduplicate them in the reply, because the times below do not ask for it.

A page that lacked one entry asked for one entry, so 100,000 hidden names could have cost 100,000 round trips. It now asks for
as many more as it has hidden, which doubles the request.

An SMB client in Python listed 100,000 files with stored descriptors on ext4, through each of three nodes in turn, alternately in both shares.
Other builds loaded the host heavily (load average over 200 on 32 cores), so only the proportions mean something. Milliseconds:

| Files that the user can read | Share | First listing | Six repetitions: median (range) |
|---|---|--:|--:|
| All | Plain | 1,398 | 463 (310-594) |
| All | Hiding | 2,337 | 498 (357-656) |
| 1% | Plain | 1,713 | 490 (371-540) |
| 1% | Hiding | 1,519 | 148 (84-240) |

A repetition reads no file from the storage (`RepeatedListingReadsNoEntryOnAnyNode`). As in any listing, it reads each subdirectory.

For notifications:

| Option | Result |
|---|---|
| The watcher looks each name up | A round trip per event and watcher, and a removed file has nothing to look up |
| Overflow at every change | Explorer would list the directory again for each change of a hidden file |
| The change carries the file's descriptor if a subscription asks for it | Chosen. A change in a directory without such a watch costs nothing |

Without a descriptor, as for a symbolic link, the watch overflows, which reveals no name. A creation is reported before the file has its
permissions, so it carries the planned ones; looking them up found the private mode of an incomplete file.

Administrators see everything. Otherwise `acl set --recursive` would silently skip the files that most need it.

## SACLs

The SACL was an opaque string. It is now a parsed list, so that a label is checked without decoding, and inheritance is the DACL's function.
An entry of an unknown type keeps its bytes. Audit entries are stored and not evaluated.

## Roles

A role is a field of the group's record, so it follows the SID through a rename and is part of a backup of the identities.
The setting `help_desk_group` remains for compatibility. Its check asked a controller for a group that had no record, and no longer does.

## Computer Management

The calls of `srvsvc` send the same administration requests as the command line, and so need no authorization or audit code. A file
ID has 32 bits, and a handle is named by 128. A table per pipe would fail, because clients list and close on different connections. So
the ID is a hash, and a close lists all handles again. Of 120,000 handles about two pairs collide; a close then refuses both.

`NetrConnectionEnum` and a share's connection count come from each session's connected shares in `InspectResponse`. The handles' paths
would miss a connection without an open file, and a query per share would poll all nodes once for each share of a list.
