# Directories in use

## The problem

A directory must not be renamed while a handle is open below it. A rename used to raise a *barrier* by path on every node, in
four rounds to all members. That had grown a mechanism for each way in which a path or a member can be missing:

| Case | Mechanism |
|---|---|
| A node joins | It fetched the barriers, also those of evicted nodes |
| A node is silent | Every directory's rename waited until its lease had ended |
| It cannot be fenced | The rename read its whole tree and probed each file's record, which missed handles without data access |
| A second mount | A barrier for each alias, and patterns for those that cannot be guessed |
| A session moves | The destination refused it during a barrier |
| The rename is not synced yet | A second barrier on the new path |

## Options

| Option | Verdict |
|---|---|
| Keep the barrier, but ask only the nodes that have the directory in their cached paths | No cost for opens. But a hold ends with its node's lease and a handle only with its death, so the probes stay, and so do the aliases |
| Each handle owns a reference to its directory's lock | Exact, but a handle's path also changes by another node's rename, and then is in the claim of its link |
| **A node holds a shared lock of each directory on its paths in use, and looks for a use before it releases one** (chosen) | The lock is an entry lock without an entry, so joins, takeovers, bounds and deaths need no code. It belongs to an inode number, so it covers every mount and the new path. A handle costs nothing |

## The rules

`tests/model/directory_use.pml` has a mutation for each of the first four.

1. A request pins its path, gets the locks, and then confirms its lookup. That needs no message, since a rename recalls the cached paths.
2. A node releases a lock only if it has no pin and no handle below it.
3. A node that is told another path of its open file gets that path's locks before it acknowledges. So a link's names carry their ancestors' inode numbers.
4. The destination of a move gets the locks before it adopts a handle, while the source still has them.
5. A rename waits for the replays below its directory. An intent has the ancestors too.

The simulator fails 12 of 150 seeds if a release ignores handles.

## What was not obvious

- **The exclusive request must not queue.** A queued one delays new users while it waits, and the old users can wait for a silent node or for a client's
  lease break. Two directories that are moved into each other would also deadlock. So the rename tries, asks the holders that the refusal names, and tries again.
  Opens that keep failing could starve that, so from its second recall on a node delays its new requests there, for up to 0.8 s.
- **An open must not wait for the lock while it holds entry locks.** The directory's deletion can hold the directory's own entry and wait for that creation, and the rename
  needs that entry. A first request for the lock is therefore nonblocking. For the same reason, the rename takes the use lock last.
- **A map by path is not enough.** After `rm -r` and a copy, ext4 gives the same inode numbers to other directories. A lock's key is the pair of inode number and
  path, and a handle counts only if its ancestors have that number. Replacing the entry of a path instead let a slow request discard a lock that a handle needed.
- **Two nodes that fail together may hold anything, and a path has many directories.** At first a use lock in such a bucket waited for their deaths, like any other lock.
  That seemed to cost only first opens. But with two of five nodes silent, no session could move and no share could be connected, which six tests with real processes showed, and no unit test
  or seed. A rename now announces its lock to all present nodes before its call, so every bound has it, and the shared locks ignore what else such nodes may hold. No model has the announcement; two unit tests do.
- **The join had other users.** Interrupted renames, lost writes and delayed deletions all relied on the barrier of a joining node. That wait is now in `NameRecovery`.

## Costs

No row of `budget_test` changed: a directory that is in use needs no message, and the lock of a new one shares the message of the lookup, which has the same master.
Its release is one more message after 5 to 10 s, and so is each ancestor's lock and release. With a tenth of the headline's `office-peak` on 6 nodes, one node took 199 use locks
in 20 s, for about 12,500 requests and 35,410 messages. The code is no shorter than before.

- A silent node delays the rename of a directory that it has used in the last 5 to 10 s until its death, and no longer only until its lease ends. The two differ only if its fence is late.
- A directory's rename still takes one round to all present nodes, for its announcement.
- A rename still waits for a silent node's lease if that node has the directory in its cached paths, or was the master of its parent.

`MoveCounter` stays. It tells a recursive change of permissions whether a move has overlapped its pass, and a lock could only do that by blocking users for the whole pass.
