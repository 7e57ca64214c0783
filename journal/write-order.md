# The order of overlapping writes

**Problem.** A storage call cannot be recalled. If a write blocks in one node's storage and its client saves the file through another node, the first write lands
over the save. [Five fixes](bugs/late-write-of-ended-session.md) had added announcements of an ended session's writes, a timer of 1 s, probes of the previous node, and a wait for every
file that a silent node might have open. Three cases remained: a crashed node announces nothing, a session that its node keeps is never abandoned, and an announcement delayed disjoint writes.

**Invariant.** A change of a file's data starts only when every overlapping one has completed, or its node is fenced. Nobody needs to know who replaced whom.

A write already took a reservation, which is a claim and so survives takeovers and enters bounds. Two reservations for writing simply did not conflict. Now they do.

## Truncations and locks

A lock does not restrict the size, and a write under its handle's exclusive lock took no reservation. The first design overlooked that such a write could still land after another client's truncation.

| Option | Verdict |
|---|---|
| A truncation waits for, or is refused by, other handles' exclusive locks | Access and SQLite hold locks beyond the end while other users resize the file |
| Every write takes a reservation at the master | One more round trip per write of a shared database |
| A truncation asks the lock holders' nodes to drain and to hold back their writes | The announcements again, with their own handling of deaths and joins |
| **A mode `kLockedWrite` that conflicts only with `kResize`, and is delegated with the lock** | Recalls, bounds and takeovers already handle it. No message until somebody resizes |

`kResize` also replaced the caching entry that kept leases away during a change of the size, and the name lock that kept appends away. A truncation of a shared file takes one reservation instead of those two.
The mode for appends became an ordinary write's.

The first version offered that delegation only at the lock's arrival. The budgets' row for such a write showed a round trip anyway: a first lock usually recalls a delegation of I/O, and no offer is made during a recall.

The price: for 5 to 10 s after a node's client has taken an exclusive lock, that node's silence delays changes of the file's size. Delegating only at the first write under a lock would
spare clients that use locks as semaphores, but cost a round trip at each node's first write.

## Delegations of writes

A delegation of writes in a region of 1 GiB now excludes other nodes' writes there, also while its holder is silent. So only a file's sole writing node gets one, and another node's open for writing recalls it.

## Within a handle

A handle that shares nothing, or writes under its lock, is not ordered by the record. So each handle has a list of its changes in progress. A change first waits for the overlapping ones there, and then reserves.
The other order deadlocks: a takeover can grant the later request's reservation first.

## What a waiting write holds

A write that waited behind a blocked call of its file used to give up its reservation, so that locks could proceed. It then lost its position, and could land after a later write. It now keeps the reservation, and loses it
only if its session is abandoned: such a request can never commit, so nothing needs to wait for it. A read still gives its reservation up.

## The previous session

Reservations order what has reached the storage. A request that still waits is withdrawn when its session is abandoned, and a logon that names the session abandons it. That logon used to wait 2 s for silent members. The Spin
model's mutation `LOGON_BEFORE_EVICTION` shows why that is too short: a node that returns runs the old request. It now waits until each member has answered or is evicted. An evicted node can write only within its bounds.

A disconnect used to let writes begin for another second, for programs that do not await their last writes. In that second a write that waited behind its handle's earlier one could follow the client's repetition. Such writes are now
dropped, as they are by a crash. A logoff still completes them.

## Appends

An SMB client sends the offset of its cached page, so writing at the end regardless of it duplicated data: `0123` and a page `012345` gave `0123012345`. MS-SMB2 3.3.5.13 refuses a write within the file's size without write access.
Godwit accepts one if the existing bytes are equal, which covers cached pages and replays. That needs read access, or the status would reveal the content byte by byte. Two SMB clients that append at one offset no longer
both succeed: the second gets `ACCESS_DENIED`. The native protocol defines that such a handle ignores the offset, and its clients cache nothing, so it is unchanged.

## Cost

Operations that a node sent to another node's record, per step, over 2,000 steps on 8 files of 4 nodes. A node is the master of a quarter of the files, so 1.5 means one acquire and one release. Only the acquire is awaited.

| Step | Before | After |
|---|--:|--:|
| Write or resize of a private file | 0 | 0 |
| Write beside three reading nodes | 0.01 | 0.02 |
| Lock, write and unlock, on four nodes in turn | 1.50 | 1.50 |
| The same with a resize every 50 steps | 1.53 | 1.52, and 0.05 recalls |
| Write without a lock, on four nodes in turn | 0.04 | 1.50 |
| Resize, on four nodes in turn | 3.00 | 1.50 |

Delegating smaller regions to several writers could recover part of the fifth row. It was not tried: each region would also wait for its holder's fence.
