# File leases

## Problem

Without leases a client sends every small read and every reopen: Linux needed 2,010 requests to read 1 MB in
pieces of 512 bytes, and 409 to reopen a file 100 times. Leases must be right across nodes and through
takeovers, and must cost an uncontended open nothing.

## What the record knows

| Option | Why not |
|---|---|
| One entry per client lease, and the master sends the breaks | The master would hold waiting opens and breaks in progress, which a takeover must rebuild. 800 readers are 800 entries, and a delegated open could get no lease |
| Leases as delegations | A recall defers the writes and the close that complete the break |
| **One entry per node; the requester has it broken** | Chosen |

The entry is stored as an open without access. So migration, reports, implied records, bounds and the erasure
of a dead node handled it without a change. The master only names the conflicting nodes in a result. A refused
open waits for those nodes and starts again, which also releases its name claims.

The price: one lease key on two nodes is two leases, which break each other. Clients use one connection per
server name, so this should be rare.

## How a write finds read leases

The first design gave each writing handle a revocable permission to write without asking. That costs a round trip
on a handle's first write or lock, and it would have reordered lock requests behind a paused master. But a write
already passes the master, as a reservation, unless a lock, a delegation or its share mode covers it. So read
caching is treated like a shared lock on the whole file whose conflicts break it, and no write takes a further
message while no other node has a lease. A size change has no reservation, and takes a short entry instead.

A write waits until the holder's *node* has sent the break. Without that wait, the writer's node could die after the write
and before its request has left, and the cache would stay stale for good.

## Write caching without write access

The plan was to grant it only to writers, so that a silent node's reader blocks no other reader. smbtorture
expects it for attribute-only opens, and the sole reader's record has migrated to its node anyway. So it is granted
to any sole user. The stricter variant was not measured.

## What went wrong

- **Reused inode numbers.** In a parallel smbtorture run, about 15 of 75 tests got no lease on a new file. ext4 gave it
  the number of a file that another node had just deleted, and that node's idle write delegation was still in
  the record. A deletion and a refused request now recall such delegations, without waiting. A node's own
  delegations and other nodes' closing opens no longer count.
- **A share conflict of a truncating open** broke the lease to nothing. Windows takes only handle caching.
- **The contention limit** must tolerate 16 breaks at once and forget a deleted file, or the conformance tests
  that loop over one name lose their leases.

## Results

Linux now needs 11 requests for that read, 9 for 2,000 small writes, and 6 for the reopens. The simulator's cache model
found no fault in leases in its first 2,500 seeds, and detects each of two inserted ones within seconds.

## Locks beyond the end

Office keeps a lock at 2 GiB on each open document, so its second user got no lease, and with that no durable handle.

| Option | Why not |
|---|---|
| A lock beyond the end breaks no lease either | The master would need the current size. And smbtorture's `lease.lock1` expects a lock on an empty file to break them |
| The opener tells each lock's node to reserve its writes | A new protocol, and the open would wait for a silent node |
| Exempt only the 256 bytes that compound documents lock | It fixes one program |
| **The request carries the size that the open has seen, and a locked write breaks leases** | Chosen |

The size need not be exact. A new lease has cached nothing, and its client cannot read a locked range, so it is
coherent beside any existing lock; the size only keeps a client's reads of whole pages from failing. What matters is
the write under the lock, which used to rely on the lock's own break. Those writes were already granted by a delegation,
so the lease is refused while another node has that. A lock above 1 GiB no longer brings it, or Office would gain nothing.

## Streams

A stream has its own record, so its leases needed little. Handle caching did: a cached stream handle keeps its file open,
and Explorer reads `Zone.Identifier` just before it deletes a file. Listing a file's streams at each deletion or rename would
cost a storage call. Instead the node also takes handle caching in the file's entry, and passes that break on.

**What went wrong:** the break was complete when the stream's claim was closed, but the file's claim is closed after that.
The waiting request was then refused in 3 of 10 test cases. A break now waits for both.
