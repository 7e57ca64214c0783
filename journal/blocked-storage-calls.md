# Blocked storage calls

A blocked storage call must not delay leases, locks or other files. A thread per call seemed to ensure
that. On [MooseFS](separate-hosts.md) it did not.

## What blocks

From the source of MooseFS 3.0.117:

- A writer locks a chunk for `LOCKTIMEOUT`, a constant of 120 s. No setting changes it, and the end of the
  writer's session does not unlock the chunk.
- `mfsmount` has libfuse's ten threads.
- Behind a blocked read or write, every close of that file on the same host blocks too.
- Behind a blocked write, so does an open, unless it finds the result of its own lookup in a cache.

The first five-host run with the limits below had two such files. The late requests were 31 reads and writes
of those files, one lock that overlapped a blocked write, and one open. The guess that an open always follows
its own lookup was wrong: a concurrent `stat` invalidates that cache.

## Limits on calls

| Option | Verdict |
|---|---|
| Seven threads in the pool | One popular blocked file takes all of them. On NFS at 5 ms per call, a node could make 1,400 calls per second |
| One job per file, in `files` | Closes are batched over files, and an open does not know its inode yet |
| **A limit per call, around the `FileSystem`, only on FUSE** | Seven calls, five of them on open files, one per file. Other storage does not run this code |

A close of a file that has a call in flight is left to that call's thread. An open first gets an `O_PATH`
descriptor, which identifies the file. If that has a call in flight, the open only checks permissions, and
the descriptor is reopened at its first use. The 517 semantics, SMB and security tests pass with the limits
forced on.

| `private-files`, 5 hosts, 200 clients, alternating runs | Requests/s |
|---|---|
| Without limits | 6,929, 6,398, 5,873 |
| With them | 4,845, 4,179, 5,036 |

So a saturated MooseFS mount loses a quarter of its throughput, about the share of the reserved threads.
FUSE's `RELEASE` is asynchronous and cannot be counted; one that is overtaken by a blocking call takes a
reserved thread.

Five blocked files still block the data of all others. These remedies were considered, and none was measured:

| Option | Verdict |
|---|---|
| Limits of six and eight | Moves the limit by one file, and leaves two threads for renewals, counter reads, a view and `RELEASE` |
| Return the permit of a call that has blocked for long | Its FUSE thread is still occupied, so ten blocked files would cost the lease |
| Limit calls only once one has blocked | By then ten may have begun |
| A second mount for the cluster directory | Protects the lease without a limit, but ten blocked files block every open, and each host needs two mounts |

### Seven calls were too few

At 0.5 ms per call, one node served 838 of its 6,250 requests/s of `office-peak`. The limit also applied to
shares on other file systems, and to `ceph-fuse`, whose libfuse 2 starts a thread per request.

| Option | Verdict |
|---|---|
| Learn the server's thread count from calls that overtake others | Seeing an eleventh thread needs ten calls in flight, which is the state to avoid |
| Learn it from the throughput of a burst | Finds nothing where calls are cached or bound by the processor |
| **Keep five calls on open files, allow 256 in all, and limit only the lease's mount** | On MooseFS only a file's data was seen to block |

The first choice was 64, and the guess that the five remained the bottleneck was wrong. Single runs, on a
machine whose processors were saturated, so that a permit stayed idle until its next thread ran:

| Calls in all, and on open files | Requests/s |
|---|---|
| 7 and 5 | 838 |
| 64 and 5 | 2,121 to 4,039 |
| 64 and 60 | 2,508 |
| 256 and 5 | 6,201; at twice the load average, 2,887, 3,188 and 5,907 |
| No limit | 5,994 and 6,092; at twice the load average, 4,766 |

The price: on a saturated server with ten threads, a renewal waits behind up to 256 calls.

## Reservations

On any storage, a blocked read kept its reservation, and with it every conflicting lock. After 1 to 2 s it
now releases the reservation, and its result is discarded. Later transfers of that file wait without a
reservation or a thread. A write cannot do that once it has begun. Granting the lock anyway, and delaying the
new holder's I/O instead, would be correct too, but needs conflicting entries in records and claims.

## The counter file

A node writes its counter four times a second, so a failure can lock that chunk as well. The counter shared
its file with the boot ID. A blocked read would have delayed `confirm-dead`, every proof of death and the
node's own restart by 2 minutes. This was found by reading, and reproduced in
`BlockedCounterFileDelaysNeitherProofOfDeathNorRestart`. The boot ID now has its own file, and counters are
read in their own job.

## The checker

It gave every request 15 s, but no promise bounds a read that the storage does not answer.
`extends_deadlines` would have excused all requests for 2 minutes. `blocked_files` excuses only the data of
one file, for a period that is measured without Godwit. With it, the first run still failed for its late open.

| Run | Operations | Blocked files | Violations without `blocked_files` | With it |
|---|---|---|---|---|
| Before opens were deferred | 230,120 | 2 | 33 | 1 |
| After | 294,327 | 3 | 30 | 0 |
| After, with MooseFS's syncs enabled | 201,403 | 3 | 24 | 0 |

## Threads

Only transfers were limited per file, so about 1,000 stats of one blocked file took all storage threads. Now
every job has a key, and waits without a thread: 32 per file, and more per directory, because one limit for both
would let a blocked file stop its siblings. The directory's limit was first 256, which the test showed to be wrong:
that equals the limit on FUSE calls, so one blocked directory still stopped every tree connect. It is 128.

## The limit after directory records

The office now makes about 0.3 calls on open files per request, so on average one of the five permits is in use, and
[removing the limit gains nothing](storage-thread-pool.md#bursts-on-slow-storage). One call per file therefore stays
on the lease's mount: a second one would let three blocked files, not five, stop all others.

## CephFS's journal

Four users who saved in one directory reached 0.9-1.6 saves/s, with waits of just under 5 s. The metadata server's
list of requests in flight showed the same picture each time: an unlink, answered but not yet in the journal, and other
hosts' `getattr` and `lookup` of its directory at "failed to rdlock". They had arrived a few milliseconds before the
unlink was submitted, so they caused no write of the journal, and the next was the periodic one. A node now syncs the
directory after an unlink, without waiting. Together with directory records, which were not measured without it, the same
load reached 16 saves/s with an open p99 of 44 ms. Samba shows the same waits.
