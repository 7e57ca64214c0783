# Validation in groups, shared descriptors and the data cache

## Problem

On storage with 0.5 ms per call, an open took 3 to 15 calls in a row, and the office made 3.6 calls per request.
Most of them exist for one promise: an open sees a direct change at once, and an outdated cache destroys no data.
The aim was to keep that promise, and to make its calls overlap, shared or needless.

## Measurements

*Serial* counts are from `budget_test`. *Calls per request* are those that the FUSE server counts under a tenth of
the headline: `office-peak --protocol smb --clients 750 --handles 3000 --files 25000 --hot-clients 20 --rate 3750`
on 6 nodes. Each is one run of 20 s, on a host that was too busy for latencies. Two runs of one build gave 3.29 and 3.25.

| Change, each after the previous | Serial calls | Calls per request |
|---|---|--:|
| Before | | 3.51 |
| All names of a path at once | Open for writing 15 to 7, create 16 to 8, rename 31 to 15, deletion 27 to 11, Word's save 185 to 87 | |
| An entry's metadata, keys and values at once | Stat of an unknown file 4 to 2, its open 5 to 3 | 3.49 |
| Shared descriptors, and checks beside the open | Repeated open 3 to 1; an unknown file's open takes 2 round trips instead of 3, and 2 more calls | |
| The data cache | Cached read 3 to 0 | 3.29 |
| An idle writer's claim ends after 100 ms instead of 1 s | | 2.87 and 2.93 |
| `--storage-access exclusive`, off by default | | 1.77 |

The first two changes were measured together, and so were the next two; the kinds of calls separate them. The
descriptors saved 0.24 opens, flushes and releases per request, and added about 0.1 lookups and
reads of metadata. The cache saved 0.04 of 0.16 reads: the office reads 4 KiB less than once per handle, and its
popular files always have an editor.

Both help more where many users read the same files. In `assembly-storm --protocol smb --clients 60` on the same
storage, calls per request fell from 4.4 to 1.6-1.9, and reads from 0.5 to 0.05. The median load took 1.8 and 1.9 s before
those two changes, and 0.7 and 0.9 s after them. Other work on the host moved that time by a factor of four in later runs,
and on that busy host `SCHED_BATCH` for the storage threads also mattered: 3.9, 6.1 and 3.6 s with it, against 1.6, 6.7 and 1.2 s without.

## Where the calls go

A scratch build named each storage thread after its job, and `perf` recorded `fuse:fuse_request_send` for 3 s of the same load. Stack
traces were not usable: `perf` could not unwind them. The table has FUSE requests per request, in the build with 2.56.

| Job | Calls | Needed for |
|---|--:|---|
| Lookups that found no usable value | 0.48 | See below |
| The path of a change or a writer's open | 0.44 | Directories that were moved directly |
| Opens with a descriptor of their own, and the closes | 0.51 | |
| Opens with a shared descriptor | 0.23 | Changes before the grant, and direct ones |
| Scans of directories | 0.14 | Names expire after 10 s |
| A listing's entries without a value | 0.13 | Values expire after 60 s |
| Reads, writes, syncs, changes of names and queries | 0.63 | |

**This design does not reach one call per request while the promises hold.** Reads, writes, changes and their descriptors alone take 1.1.

| Change, each after the previous | Gain by its jobs | Calls per request, in two periods of one run |
|---|---|---|
| Before | | 2.58, 2.56 |
| An idle writer stores a value; a directory's lookup reads only its times; no flush after a sync (since restored) | Lookups -0.13, their replacements +0.07, flushes -0.02 | 2.54, 2.51 |
| A compound checks its path once | -0.09, by its count of events | |
| A listing of up to 256 entries reads their permissions | The rest | 2.36, 2.32 |
| `--storage-access exclusive`, off by default | No path checks, no expiry, and no call to open a shared descriptor. An open with its own still reads the metadata beside it | 1.57, 1.57 |

The first row's guess was 0.2. It took the lookups without a value for those of written files and directories, but a count by cause showed that 0.056 of the
0.083 that remained had found a listing's value, which lacked only the permissions.

**A bug, found by reading.** A close or rename gave the cached value its new change time, and kept the cached permissions. An earlier
direct `chown` or `setfacl` then stayed hidden from opens for up to 60 s, since they trust an equal change time. Storing values at idle times would have made that
common. A writer now lists the keys after it has read the metadata, and a rename keeps the value only if the change time before it was the cached one. A
direct change between that check and the read after the rename, three calls later, could still be hidden; [opens now compare the permissions](headline-storage-calls.md#a-renames-change-time) after a rename.

## A path

`VerifyPath` looks each name up in its parent's cached descriptor, and compares the inode number with that of the
child's. A serial walk also sees each name at another moment, so this detects the same moves. After any mismatch the
serial walk decides, because the cluster's own renames outdate descriptors too.

| Option | Result |
|---|---|
| Share each name's lookup between paths | Not built. A node has about 300 checks per second, so two overlap at a common ancestor a sixth of the time, and the later one could only use a lookup that starts after it. It would have to wait for that |
| One running check per key, as in a group commit | A second request waits for up to two calls |
| **Two running checks per directory, and one group behind them** | Chosen. A light load never waits, and a burst of any size takes three checks |

## A repeated open

| Option | Result |
|---|---|
| Take the size from the lookup's answer, without a forced `statx` | Rejected by reading the kernel's FUSE client: it ignores an answer if another one for the inode arrived meanwhile, so the size can be older than the lookup. That answer serves only for the identity |
| Check only the descriptor's metadata, since a rename advances the change time | POSIX does not require that, and times are coarse. The lookup runs beside it, at no cost in latency |
| Read the size beside the grant | Needs a version in the grant, and saves a round trip of a fifth of a call. Not built |
| Open for data only at the first read | By estimate 0.1 fewer calls per request in the office, whose handles often read nothing. A program that reads at once would wait for one more call |
| Keep an `O_PATH` descriptor after the close | Safe on CephFS too, but a second cache, and each open still pays an open, a flush and a release |
| **Share and keep the readable descriptor** | Chosen. Writers keep their own, because the kernel reports a lost write once per descriptor |

A file without a stored security descriptor is opened as its user, so that NFS applies its own ACL. Its descriptor is
shared only for equal credentials and an equal change time.

## The data's version

| Option | Result |
|---|---|
| The size and times alone | On CephFS a host whose clock is behind leaves the change time as it is. A write through the cluster must not depend on a clock |
| A counter in the file's record, returned with each grant | Delegations, migrations and rebuilds each need a rule, and an open under a delegation has no grant that could carry it |
| Recall the data before a write | A silent node would delay writers for data that no client uses |
| **The stamp of the entry's lookup** | Chosen. Every writer already claims the entry, and the master already answers whether one has since a stamp. No message changed. It costs one round trip when a node begins to use the file again, and a file with several links is cached only for one period |

The cache replaces the host's page cache for readers that deny writing, with its reopen, its discard and, on
`ceph-fuse`, its comparison of the whole file. It also serves handles with a read lease.

`tests/model/data_cache.pml` fails without each of ten rules. It takes the claims and the exclusion of writers from
the other models as given.

## Wrong guesses

- Shared descriptors and the cache were expected to remove most of the calls. They removed 6%; a constant removed 11%.
- The first workload for the simulator missed three of four seeded defects in 300 seeds. Each was hidden by another
  mechanism: an open that finds a direct change claims the entry, and the last close ends the period anyway. With a
  handle that stays open between its steps, all four are found within 250 seeds.
- The simulator's times have a resolution of 4 ms, so the attributes revealed nearly every write. Some of its files
  now have constant times.

## Not tried

| Idea | Estimated gain per request | Objection |
|---|--:|---|
| Confirm an expired value by its change time ([since built](headline-storage-calls.md#confirming-an-expired-value)) | 0.1 | The lookup's own answer can be outdated, so it still takes two calls. A change that keeps the time would stay hidden without a limit |
| Confirm a scan by the directory's change time | 0.04 | It adds a call to each scan of a directory that has changed |
| Remember per descriptor that a recent change's security descriptor was compared | 0.06 | It is unsafe on CephFS, and popular files change every few seconds |
| Share the lookups of common ancestors | Under 0.05 | See above |
