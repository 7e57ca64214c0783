# Tying a share to its volume

## The problem

A share was a subdirectory of a volume. A node on which the volume was not mounted served the local
directory of that path, and two exclusive opens succeeded. Only a share that is itself a mount point was
checked. And after a FUSE client was mounted again, sessions kept the dead root descriptor forever.

## What identifies the volume

| Option | Verdict |
|---|---|
| `st_dev`, `f_fsid` | Differ between hosts, or between mounts |
| The root's inode number | Fresh file systems have the same small numbers |
| A file in the share | Every program that lists the storage sees it |
| An attribute whose value is the ID | Nodes that bootstrap at once overwrite each other's, and only one commits |
| **An attribute whose name has the ID** | No race and nothing to parse. A file remains for storage without attributes |

Records keep the 32-bit file system ID in their keys, which is public in `share list` and `locks`. The
stored ID only proves that a directory is the one for which that number was assigned.

A share on the cluster directory's volume needs no ID: a member has that volume mounted. This keeps such
a directory replaceable.

A share from an earlier release gets its ID from the first node that starts with the directory outside
its root file system. Adopting on any node was rejected, because a node without the volume could be first,
and every other node would then refuse the share.

## Following a remount

Giving each session a new tree would not repair handles. The root's descriptor is instead replaced in
place with `dup3`, so jobs in progress need no lock, and a handle reopens its file when its device number is
outdated. Checking after each error was the alternative to polling; it needs a hook in every request, and
leaves `status` silent on an idle node.

## When the hosts' mounts differ

`share add` went through a random node. If only one host had mounted the new volume, every second attempt stored
the ID in the other's empty directory, and the right one was then refused. It now uses the first active node.

A volume that is mounted over a share lacks the ID. Adopting it at the first connection is wrong with several
nodes: a mount on one host would take the share from all others, whose open handles would no longer conflict with
the new ones. With one configured node nobody can disagree, so there it is adopted.

## Volumes inside a share

They were refused, because records are keyed by the share's file system ID and an inode number.

| Option | Objection |
|---|---|
| Put the device number into the key | It differs between hosts |
| Carry an ID in each location and handle | The mount's kind, its coherence probe and its hidden links would each need the same treatment |
| Continue in a tree whose root is the mount point | Chosen. All of those already belong to a tree |

The nested tree gets the ID of a share on the same device, or else a hash of its path. The first version
chose that once per session, and a test that then added a share for the volume got independent locks. Each
request now compares the list of shares.

## A guard instead of the marker

**Problem.** An adoption that changes a file system ID asks all nodes whether clients use the old one, and commits later. A client can connect in between.
[A stored marker](bugs/client-connects-during-change-of-id.md) closed that interval, but a connecting node had to remove it with a commit. So a hung adopter delayed
connects, a full volume refused them, and a second mechanism guessed from the directory's attributes whether the adoption had failed.

| Option | Verdict |
|---|---|
| The marker names its owner, and is void at that one's death | Not built. It helps on a full volume, but not while the owner hangs |
| Check when the new ID is first served | Not built. The clients of the old ID would have to be disconnected, or the new ID refused |
| **Each member votes in the commit's prepare** | Chosen. The commit already makes reads of the shares wait from then on, so the vote is the last moment at which a root can have been opened |

The query leaves a *guard* in each node's memory, which the opening of a root with one of those IDs removes. A join or a failure breaks it too, because that node would not vote.
A transaction whose guard is broken gets the retryable status, and the adoption asks again. Nothing is stored, so an interrupted adoption leaves nothing behind. A change of an ID takes one commit and one query
fewer. Markers that earlier releases have left are ignored. `GuardTest` covers the vote, and `test_file_system_ids.py` connects at each log entry of a change.
