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

Writers were later [made direct](bugs/failed-write-stays-dirty.md) whatever their share mode.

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
writes there. Truncations take that lock unless their share mode excludes other writers.

At first an ordinary write that extended the file could land between those two steps, and was overwritten.

| Option | Verdict |
|---|---|
| Every write takes that lock | A round trip per write, also without any appender |
| Only writes beyond the last known size take it | A truncation by a third handle makes any write an extending one |
| The append takes an exclusive range lock | Other clients' reads and locks would be refused |
| A reservation on the whole file that excludes only writes, then an ordinary one | Deadlocks: a lock waits for the delayed write, and the second reservation for that lock |
| **A reservation mode that delays writes, and then reading the size again** | Writes pay nothing. An append pays a second stat |

It first reserves everything from the size on, so a writer that streams cannot starve it. Only if a lock lies
beyond does it reserve its own range, and repeat while the size changes.

For an append-only handle, refusing an offset below the size was the alternative. It loses a log
line whenever two hosts race, so the write goes to the end instead, as on a local Windows volume.

## Direct or buffered, where the storage's caches are coherent

With `--fuse-disable-pagecache`, ceph-fuse's own cache is coherent, so shared handles could read through it.
A direct write does not update that cache, so writes must go through it too; `O_DSYNC` keeps them on the
storage before they are answered. A build that used this in place of `O_DIRECT` ran on four machines with that
option, over SMB, before directory records. One run each, direct first:

| | `O_DIRECT` | Buffered, with `O_DSYNC` |
|---|--:|--:|
| `office-peak`, 400 clients, 20,000 files: requests/s | 3,002 | 3,333 |
| `shared-database`, 40 clients: requests/s | 15,750 | 16,106 |
| `bulk-io`, median of a 1 MiB read with four outstanding, ms | 42 | 18 |
| The same for a write | 242 | 291 |

Only repeated bulk reads by a handle that shares writing gain clearly. A handle that denies writing, as a copy's
does, is buffered already. The mode would need a mount option that is not Ceph's default, and could not change
while a file is open. It was not kept. The kernel's CephFS client was not timed, since it runs only under emulation.
