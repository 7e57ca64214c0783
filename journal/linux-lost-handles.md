# Linux's lost handles

## The problem

Linux's SMB client keeps its descriptors, pages and locks when a handle is lost, and silently opens the path again. Release 0.3.0 guessed
which open that was, and compared a hash of the file's inode, size and change time
([its history](bugs/linux-dirty-page-replaces-save.md), [and more](bugs/linux-descriptor-follows-name.md)). It had a tag in the file ID, newer tags on two nodes and
in a file of each stop, three tables per connection and four timers. Seven known issues remained. In two, a program overwrote
another client's file. In four, a sole writer got `EIO`, because its own writes or its rename had changed the hash. A table with more than 1,024
lost leases also forgot one, and admitted its pages.

The rule: a descriptor never reaches another file, old pages never replace a save, and a sole writer continues.

## What the client does

From the source of Linux 6.1 and 6.12. The tests in tests/kernel confirm the numbered facts with 6.1.

1. Unless it is mounted with `nolease`, it first tries a reconnection with the old file ID, whether or not the handle was durable or had a lease.
2. It opens the path again only if that fails with a status that it translates to `ENOENT`. After any other the descriptor fails, and its next use tries the reconnection again.
3. It sends its locks again only after that open, and never after a successful reconnection.
4. It sends a dirty page through any valid handle of the inode, and keeps a clean one under any new lease. Only a break discards them.
5. It acknowledges a break of a lease that it does not have, if it has an open with that key in progress. That open then takes the break's state instead of the response's.
6. The state 0xFE of such an open means that no break has reached it. A notification can set that too, and a handle ignores one whose epoch is not newer.

## Which request decides

| Option | Result |
|---|---|
| The open that follows | 0.3.0. It equals a program's own open, so a refusal hit the wrong one, and needed a lease key |
| The reconnection, which succeeds as a fresh open | The first plan. Rejected because of fact 3: the program would believe in locks that nobody holds. No node can restore them or know when to refuse, because the client grants itself the locks of a file that it has alone |
| The reconnection, which refuses with `FILE_CLOSED` or lets the open follow | Chosen. A refusal needs no memory, so no table can overflow and no new open can fail |

The path can still change in the round trip between the two requests. So the connection keeps the reconnection's process, path, key and tags until an open
with those fields has reached the same file. If one reaches another file, it fails and the entry stays for 5 s, because the open can be a program's own, and the
real one would then pass. 0.4.0 reset the connection instead, which made [Linux 6.12 replay the open](linux-client-defects.md).

## What proves that nobody else has changed the file

| Option | Result |
|---|---|
| A hash of the file's state | 0.3.0. The writer's own writes outdate it |
| Each node logs its grants, and their ends before a conflicting request | Not built. After a death or a start, every writer on every node would wait until the dead nodes' logs are read. The entries need a new owner at each further death, and an expiry |
| Log the state after each write | A crash during a write proves nothing, which is when a busy writer is hit |
| Compare the change time with the time of the node's death | It needs the clocks of two hosts, and a rename changes that time |
| A signature in the low digits of the modification time | A call for each write, and it falsifies the time |
| An extended attribute of the file, which the next other writer marks | Chosen |

Every open already lists a file's attributes, or has them from its directory's record. So the other clients learn at no cost whether a file has cache owners, and
nothing has to be recovered, handed over or expired. A handle marks the owners at its first change, not at its open: programs open for writing and only read.

An absent entry refuses, so the grant needs no sync. The model found the exception. A handle that was opened without write caching has no grant ID, and may still
be unreconnected when a later handle of its inode gets one. If the connection is lost again, the old handle carries the new one's pages. So an outdated entry stays instead of being removed, and a grant on a connection that
replaces a lost one is synced (`OUTDATED_OWNER_REMOVED` and `GRANT_NOT_SYNCED` in tests/model/lost_handle.pml).

A flush is recorded after the acknowledgement takes effect. The first version recorded it before, so that the next writer could not mark the owner meanwhile. But a drain can withdraw a break in progress, and the client would then have
write caching and an entry that says that it has none. Now the flush simply overrides that mark.

A direct change on the storage marks nothing. So an entry has the file's size and modification time from the grant to its owner's first change, and again once a node has closed the lost handle or has stopped.
The first version omitted the former to save calls. An independent reviewer (a model) showed that a file that was restored during an outage then lost against the old pages, which 0.3.0 had refused.
From the owner's own write on, the entry has [a period for its changes](bugs/cached-write-replaces-direct-change.md) instead.

## An open that overtakes the reconnection

By fact 4, any new open can carry a lost lease's pages, also a reader's clean ones, and with `noserverino` into a new file of that name.

| Option | Result |
|---|---|
| Wait until the reconnections pause for 1 s, and remember the keys of lost leases | 0.3.0. A crash of all nodes lost the keys, and it never knew those of readers |
| Keep the keys in the file's attribute | It needs a sync at each grant, a write by each reader, and misses a replaced file |
| A break before each open whose key has no lease on the node | Chosen, on a connection that replaces a lost one. It needs no knowledge. 0.3.0 had rejected it, because by fact 5 the open loses its caching. A second notification (fact 6) undoes that |

The first version broke before every open with a key. The source of 6.12 shows that its renames and deletions have the key too, but no open in progress, so each would have waited for the timeout of 10 s.
They request no caching, and now count as opens without a key. That is from reading: no test runs 6.12. The same holds for the open with which a mount with `sfu` reads a special file, which still waits.

One notification with the state 0xFE would do both in 6.1. Kernels before 5.5 would take it for read caching and keep their pages, so the first one is an ordinary break.

## A reused inode number

Without birth times a new file can have the old one's identity, and the stored creation time passes on with the name. Such a file already gets a `user.DOSATTRIB` at its creation, whose
format has an unused field. It now holds the time of that creation, which costs no call.

## Limits

**`nolease`.** The client sends no reconnection. It opens the path, with the fields and contexts of a program's first open, and from a kernel thread or the program. So the
requests after a replacement are the same whether a program continues with its old descriptor or opens the new file, and a server that refuses one refuses both.

A proxy recorded these requests of Linux 6.1 for one descriptor of process 230. The second equals that process's own `open` of an existing file.

```
process=230 CREATE file oplock=0 access=0xc0000080 share=7 disposition=OPEN_IF options=0x40 contexts=QFid
(the connection is reset; the program writes to its descriptor)
process=230 CREATE file oplock=0 access=0xc0000080 share=7 disposition=OPEN    options=0x40 contexts=QFid
```

On a continuously available share the second came from process 48, a kernel thread, which a server cannot tell from a new program.

**A race within one round trip.** Another thread of the same process opens the same path between a reconnection and its open, and another client replaces the file between those two opens. The
thread's open is then taken for the replacement. The two opens are identical, and a program's own open must reach the new file. Avoiding the open by name would lose locks (fact 3). The kernel's own thread, which
reconnects all handles of a default mount, opens nothing else.

**A file that is deleted and created directly** on storage without birth times has no generation, and can pass for the old one.

## Cost

Calls on the file for an open of an existing file, one write and the close, counted on the tests' FUSE storage:

| Client | Additional cost |
|---|---|
| Any, if the file has no cache owners | None. The budgets of docs/budgets.md are unchanged |
| A Linux writer that gets write caching | `stat` and `setxattr` at the open. The attribute lock, `getxattr` and `setxattr` at its first change. The lock, `getxattr` and `removexattr` at the close. The change time advances |
| The first change of a handle that has moved, or whose file has owners | The attribute lock and `getxattr`; `setxattr` and a sync if it outdates one |
| Linux, on a connection that replaces a lost one | One round trip to the client for each open of an existing file without a lease, and a sync for each grant of write caching to a writer of such a file |

Only the first two rows were counted, and no latency was measured. In exchange, an open no longer waits 1 s after a failover, and a failed reconnection asks no other node for tags.
