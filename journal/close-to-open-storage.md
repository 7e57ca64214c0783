# File data on close-to-open storage

## The problem

Three nodes on `ceph-fuse` with Ceph's defaults incremented a counter 60 times under an exclusive
lock, and it ended at 22. On NFS 4.2 a read under a lock returned the previous version. No fault was
involved, and both the joiner's test and `doctor` passed.

The remedy of [separate-hosts.md](separate-hosts.md), a close of a duplicate after each write and a
forced `statx` before each read, had been fitted to MooseFS. It relies on the storage to invalidate the
page cache when the attributes change. `ceph-fuse` does that asynchronously, and NFS not at all while
the host has the file open for writing. The joiner's test missed it because it had one writer and one
round, and ran only in the cluster directory.

## How data moves

| Option | Verdict |
|---|---|
| Require coherent caches (`--fuse-disable-pagecache`, `noac`) | `noac` does not help, and a site's mounts are rarely Godwit's alone |
| Reopen the file at each lock | I/O without locks stays stale, and NFS ignores the reopen while any writer is open |
| Send all I/O of a file through one node | That node's death would lose writes of clients that go on |
| Direct I/O for every handle | Right, but streams several times slower on `ceph-fuse`, and 800 readers of one assembly each read the storage |
| **Direct I/O unless the share mode permits caching** | Chosen |

A buffered descriptor must be opened after the grant, but the lookup opens the file before it. So every
descriptor starts direct, and is opened again in place at its second transfer, or at its first if that
is above 64 KiB or another local handle could share the cache. A small file that is read once pays
nothing.

The first plan relied on that reopen to revalidate the cache. By reading the NFS client, that fails: with
a writer open on the host, it accepts the new change attribute and keeps the pages, which then look
valid forever. The first caching handle of a file therefore calls `posix_fadvise(DONTNEED)`. The price is
that the cache does not outlive a node's last such handle.

Buffered writes could have skipped the close of a duplicate. They do not, because a stat through
another node would see an old size on NFS.

Buffered I/O for every handle where the caches are coherent needs a sync before each unlock. It remains
only for storage that rejects unaligned direct transfers, as a FUSE passthrough to ext4 does.

## A cache that cannot be discarded

On separate machines, a handle that shared nothing wrote twice, read one range back, and got the old
data. The first guesses, a race in the reopen and concurrent writes to one page, were wrong: 450 attempts
at those without Godwit found nothing. `ceph-fuse` has a second cache below the kernel's. A write through
a descriptor that was opened with `O_DIRECT` bypasses it and does not invalidate it; only another host's
write does. Every test so far had alternated between hosts.

| Buffered read, then this write, `fadvise` and a buffered read, on one host | Stale |
|---|---|
| Opened with `O_DIRECT` | 20 of 20 |
| Opened with `O_DSYNC`, then `fcntl(F_SETFL, O_DIRECT)`, which only the kernel sees | 0 of 20 |

| Option | Verdict |
|---|---|
| The second row for every writable descriptor | Keeps cached reads. But such a descriptor also reads from that cache, which an isolated and fenced client still serves |
| Remember which files the node has written directly | Misses an earlier daemon on the same mount |
| **No cached reads there, except in a file that the handle has created and never written directly** | Chosen. Buffered writes stay, so saves are fast |
| **For a second reader, compare the cache with a direct read of the whole file** | Added, or each of an assembly's readers would read the storage. It needs no history, and holds while a handle denies writing |

The probe now makes this test too, for other storage with such a cache.

## Which storage is accepted

A list of types is not enough: the same type is right or wrong by its mount options. So nodes test.

| Option | Verdict |
|---|---|
| At `share add` | Misses later nodes and later mounts |
| Every pair of nodes | 276 tests per volume at 24 nodes |
| Each node against any other | One bad mount makes its good partner refuse |
| **Each node against one that already serves the volume** | Those that serve are coherent with each other; the first needs no test |

Two nodes that start together would both be first, so a node that is being tested counts as serving.

GlusterFS 10.3, two mounts:

| Settings | Result |
|---|---|
| Defaults | Refused. The brick rejects an unaligned direct write, although `quick-read` answers such a read, which at first selected direct I/O |
| `remote-dio` | Refused: a removed name is still seen, also with `entry-timeout=0` |
| `remote-dio`, `entry-timeout=0`, no `stat-prefetch` | Refused: stale data |
| `entry-timeout=0`, no `stat-prefetch`, no `quick-read` | Refused: stale data |
| All four | Passes the test, and `tests/storage/coherence_checks.py` |

## Appends

`O_APPEND` is not atomic between NFS hosts. An append takes a cluster-wide lock, reads the size and
writes there. Truncations take that lock unless their share mode excludes other writers. An ordinary
write does not, since every write would pay a round trip; one that extends the file at the same time
can overlap the append, as two ordinary writes can.

For an append-only handle, refusing an offset below the size was the alternative. It loses a log
line whenever two hosts race, so the write goes to the end instead, as on a local Windows volume.
