# Change notification

## Problem

`CHANGE_NOTIFY` gave `NOT_SUPPORTED`, so Explorer never showed another user's new file. Of smbtorture's 21
notify tests that Samba passes, 1 passed. The requirements pull apart: an unwatched change costs nothing,
a silent node delays no change, 30,000 watches fit on one directory, and no loss is silent.

## Where a watch is registered

| Option | Cost of a change | Why not |
|---|---|---|
| A claim on the directory's record, as first planned | A recursive watch is on an ancestor, so a change asks the master of every ancestor, or each node caches that | The share's root makes one master see every change. A takeover must rebuild the watches, and events queued at the old master are lost anyway |
| Every change to every node | 23 messages with 24 nodes | Unwatched changes are most of the load |
| **Every subscription to every node** (chosen) | One hash lookup per ancestor, and no message unless it is watched | A first watch of a directory costs a message and an acknowledgement per member |

Desktops open folders far less often than they change files, and subscriptions are batched per turn of
the event loop. The replicated table has path hashes only. Paths, unlike inode numbers, also reach the
watches above a share's root, through an enclosing share.

## Who may see a name

The first idea was to check permissions when the client reads. That needs a path lookup per watch and
event, cannot decide for `rm -r` because the directories are gone, and leaks: a user can keep events
unread until a private directory has been replaced with a public one of the same name. So the changing node
reads the descriptors while it holds the path, and only if a recursive watch needs them.

## Losses that are easy to miss

- **The start of a watch.** Another node can change a name before it knows the watch. The interim response
  therefore waits for all acknowledgements. Overflowing whenever a peer had changed the directory
  "recently" was rejected: without clocks, that includes changes just before the watch.
- **An overflow before activation** makes the client list too early, so it is postponed.
- **An overflow before queued events** lets the client apply old events to its new listing, without the
  dropped ones that undo them. It follows them instead.
- **Eviction and death** both overflow, because an evicted node's storage calls can still complete, and a
  failing fence agent can delay the death without limit. A planned restart also makes every watching client
  list once. A last message from a stopping node could avoid that; it is not built.

## Results

- 30,000 watches of one directory: one change takes 1 message and 1 acknowledgement, and under 512 bytes
  of log (`NotifierTest.ManyWatchesShareOneLogAndOneMessage`).
- The simulator's watch workload mirrors a tree from events alone. Its first 1,500 seeds had 189,764
  answers and 2,237 overflows. Four seeds hung in the workload itself, which waited for a watch on a node
  that had died after the session had moved.
- Without the overflow at a node's failure, the workload fails in 2 of 3,100 seeds, so it finds that defect only in
  long runs. `NotifierTest.OverflowsAtEvictionAndAgainAtDeath` finds it every time.
- smbtorture's `mask-change` hung at first: NTFS reports a renamed file as modified too.
  Reporting that makes `mask` fail instead. It renames over a file that it has left open, which we allow, and then
  gets that event. The event stays.
- Over SMB, 30,000 waiting requests on one directory of a 3-node cluster took 40 MiB per node, and one create
  answered all of them.
- The descriptors of a change's directories were first read from the storage, 4 calls for each level. They now
  come from the path cache.
