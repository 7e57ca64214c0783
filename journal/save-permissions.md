# The permissions of a save that removes the document's name first

## Problem

Many editors rename or delete a document, and then create a file with its name. That file inherits from its
directory, so the save publishes a private document. Samba does so in every such sequence. Version 0.3.0 guessed
which requests form a save, from three lists of suffixes, the files' ages and four timers. That took about 28 bug files,
and five faults stayed open. Two of them send the same requests as two others and need the opposite result: a private
`wheel.part` that is renamed to `wheel.1` and created again is either a document with a numbered backup, or a staging file.
So no list can converge.

## The rule

If a user removes the name of a file that allows less than its directory passes on, that user's next file of that
name gets the intersection, within one window. `ComputeRestrictedPermissions` is the whole decision. A wrong guess
can now only restrict a file, which its owner sees and can undo. Before, it could publish one, which nobody sees.

| What the rule gives up | Why no server can tell |
|---|---|
| A private log stays private when it is rotated, and so does a file that is deleted and created again | An editor with numbered backups, or without backups, sends the same requests |
| A file that passes through a private file's temporary name is restricted | So is a new version that was written before the document's rename |
| A restricted file that replaces a shared one restricts it | It can be a private document that an editor has saved once |
| Entries that only the document had are lost | The next file can be unrelated, so it gets no grant. Programs that copy the descriptor, as `ReplaceFile` does, keep them |

A staging name is no problem in the common case: its file has inherited permissions until the rename that replaces the
document, so its removal is not private. One removal is exempt, for its cost: a file that the handle which created it
deletes on close. Its entry is claimed, so reading its permissions would take a lookup on the storage for every lock file
of Office. Such a file has never been a document, and an earlier entry of its name stays in force.

A replacement that carries no permissions over, such as a rename from another directory or a hard link, is a removal and a new name in one request.
At first it escaped the rule, and so published a document that a deletion and the same rename kept private. It needs no entry.

Another user's file is not restricted, or a renumbering would change files that nobody saves. That exemption was too wide: an administrator's save
gives its new file to the document's owner first. So the rule also covers a file of that owner, if the user may change its entries.

A file and a directory of one name first had different keys, on the guess that no save changes the type. But a program can turn a flat document
into a package, and back. There is now one key, and `ChangeEntryType` translates: the right to read a file becomes that to list and enter the directory.

A mode cannot say "read what is below, but change nothing". Taking the execute bit away would lock out every reader of a 0755 directory that is rotated in a 0775 one. So
that result is stored as a descriptor too, with the same mode. Storage without extended attributes has nowhere to record it, and a walk that changed
each file would not be atomic with the rename.

## An intersection without knowing the members

The typical private document allows the group `hr` in a directory that allows `staff`. The old intersection compared accounts, so a save
would have left only the saving user. The lists of backup suffixes existed largely to hide that.

| Option | Result |
|---|---|
| Keep the document's entry if the saving user is in both groups | A grant: other members of `hr` need not be in `staff` |
| Expand the groups | A domain's members are known only when they log on, and the entries would miss later changes |
| **A conditional entry: `hr`, if a member of `staff`** | Exact for every token, and Windows has the same `Member_of` condition |

A randomized test compares the result with both lists for every combination of four groups, also after a second save. Without denials
it is equal, and with them never wider. Repeated saves add no entry. The POSIX ACL omits such entries, and Samba before 4.20 should ignore
them, so both allow less. The encoding follows MS-DTYP from memory, and was not tried with Windows. Two files without stored descriptors
and with different groups still keep only what both give to others: a mode cannot express the condition.

## Where the entry lives

It must be known wherever the client sends its second step. Version 0.3.0 waited 200 ms for the other members, and stored nothing.

- **Before the name is removed**, the entry is committed to the intent log and sent to every member, in parallel. The node waits for a silent member
  until its lease has ended, since a member that is cut off from one node can still serve. That delays private removals by about 3 s when a node hangs.
  It ends once the entry is part of an absent name's value at the directory's master.
- **A joining node** asks each member for the entries that it has published. Reading the logs of live nodes would block on a silent CephFS host.
  The first design stopped there, and missed an evicted node, which neither answers nor has a readable log. `removed_entries.pml` has each of these rules as a mutation.
- **A removal that is not private cancels an entry.** Otherwise a job that rotates a log every second would renew the restriction after `acl set --inherit`.
  It costs one publication, and only while there is an entry. Entries have versions, so a log that is read late cannot undo that.

The simulator's two-step saves found that one failed write of the log failed a rename, so the append is repeated for 5 s. The first key had the directory's
path on storage without birth times, as the cache of creation times has, and so missed a directory that was renamed between the steps.

On a full volume the log cannot grow, and held about 195 entries. They then took the space of all other intents for 90 s.

| Option for an entry that does not fit | Verdict |
|---|---|
| Refuse the deletion | Leaves no way to free space |
| Delete, and report an error | The first design. The answer is misleading, and the log stays full |
| Wait until older entries expire | 195 deletions in 90 s, which exceeds a client's timeout |
| Allocate more in advance | Moves the limit; the live entries can reach 20 MiB |
| **Log one wildcard per user** | It matches every name and allows only that user. The members have the exact entries, so it applies only after its writer's death. Chosen |

Entries may use half of the log's reserved space, about 70 on a volume that was never extended. The price needs a volume that stays full and then a death
within 90 s: that user's new files of the next 90 s are private. A node that has started on a full volume has no log, and its private deletions still report an error.

A persistent transaction would give the same guarantees without new messages, but appends a file to the cluster log for each removal.

## A share below a restricted directory

The limit was computed while a path was walked, which starts at the share's root. So a share or a mounted volume below the directory ignored it.

| Option | Verdict |
|---|---|
| Walk from the outermost enclosing share | The limit would end when that share is removed, and every nested share would pay |
| Cache the outer directories under holds | Needs the file system ID of each outer volume, which a directory outside all shares lacks |
| **Read the directories above a root once, and those with the flag at each request** | Chosen |

Once is enough, because a directory gets the flag only together with a new name, and no directory above a connected share or a volume can be renamed.
Its entries can change at any time, so a share below such a directory pays one storage job per path request, until its last client leaves after the limit was lifted. No other share pays anything.

## One window

It is 90 s, which was the length after a node's failure: a Windows client waits 60 s for a silent server. A window of 15 s would need that second timer again.
It counts seconds in which the node has its lease, so an outage of the storage or a pause does not use it up, and no clocks are compared. An entry from a dead
node's log starts a new window. While the storage blocks the removal itself, its node publishes the entry again every 30 s. Another handle can delay a deletion
for any time, so the deletion carries its entry, in the link's state and in its intent, and the node that removes the name publishes it again. Renewing it from the deleter's
node would have ended with that node.

## Bounded memory

Evicting entries fails open, and merging them into one for each directory locks people out. So a node limits the rate of its publications instead: 8 MiB
at once, and then 128 KiB/s. That bounds its live entries to about 20 MiB, plus 32 KiB for each user, who is not delayed below that. At 300 bytes for each entry, a recursive
deletion of private files slows to about 430 files a second after the first 28,000. Files of mode 0644 in a directory of mode 0775 count as private.
A removal that is not private costs a comparison of permissions and one lookup in memory.

## Cost and checks

On two nodes with ext4, on a machine with a load of 200 on 32 cores, the median deletion took 8.13 to 8.16 ms, and that of a private file 8.27 to 8.46 ms, in three
runs of 200 each. The load dominates both. No budget of an ordinary operation changed.

In the simulator, 47 of 300 seeds publish a document without the messages, and 30 without the reading of dead logs. With the Linux kernel's client, vim, sed, rsync,
rclone, `install`, git and LibreOffice left the users of a private and of a shared document as they were (`tests/kernel/test_private_saves.py`).
