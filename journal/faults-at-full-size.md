# Faults at the full size

## The question

Do 24 nodes on CephFS keep every promise at that storage's peak, through a power loss, a partition and a rolling restart?

One host cannot answer it. There the nodes share a kernel and its cores with Ceph and the clients, no host can lose its unsynced
writes alone, and a round trip takes 20 us. [The earlier runs on 24 machines](full-size-on-separate-machines.md#failures-under-load)
used a generator that skipped large directories, had no rolling restart, and left three things open:

1. Why did requests take up to 65 s after a partition and a power loss?
2. Does a listing of 30,000 entries still outlast a client's timeout, and what else does it delay?
3. Does a slow machine still make the whole tail without being found degraded?

The smallest cluster that answers this has the earlier layout: 24 nodes, eight machines for Ceph and six for `godwit-bench`, and one
more for clients that record locks, saves and durable handles by one clock.

## The answer

**No answer was wrong and no save was lost, but two promises were broken:** [P3's 15 s](bugs/competing-appends-delay-release.md), and
[a durable lock in a stop](bugs/long-stop-drops-durable-handles.md). A [large directory](bugs/large-directory-stalls-on-ceph-fuse.md) costs clients their
connections even without a fault.

## Method

The machines, Ceph 16.2.15 and the tree of 250,000 files were [as before](full-size-on-separate-machines.md#method). The generator and the daemon were unpatched.
A node could open 20,000 descriptors. The machines cannot move addresses, so **no run had public addresses or moves of SMB connections**.

Beside the 30,000 desktops ran about 550 further SMB and native clients, with a checker of their own. They queue for locks and write under them, save by a rename and read through
other nodes, hold durable locks and share modes against contenders, and commit. That checker reported each of four defects of `godwitd-defective` that were tried.

## The runs

| Run | Build | Requests/s: asked, served | Faults | Timeouts of 60 s: in the largest directory, elsewhere |
|---|---|--:|---|--:|
| 1 | 3a162880 | 40,000; 21,650 | None | 19, 29 |
| 2 | 3a162880 | 15,000; 14,960 | The master goes silent and loses power; 4 nodes are cut from 20; another loses power | 390, 27 |
| 3 | 3a162880 | 12,000; 11,990 | Nine nodes restart in turn | 144, 3 |
| 4 | 3a162880 | 18,000; 17,180 | Seven times the master's daemon and mount hang; a power loss; three hosts are cut from everything | 2,300, 1,912 |
| 5 | 6b7ebe81, four proposers | 18,000; 17,610 | The same | 12,412, 657 |
| 6 | The same, and kept names | 18,000; 17,930 | The same | 513, 55 |
| 7 | 3a162880 | 18,000; not evaluated | Six times the master hangs | |

Runs 5 to 7 began with new mounts. Run 1 had no further clients, and of run 7 only theirs were checked.

- The further clients made 2.3 million requests and 52,000 saves, without a violation.
- `godwit-bench` checked 31 million requests, and rejected three. Each was a lock of the hot file that the client cancelled after 1 s, while nodes were cut off. The
  checker takes that for a refusal. For two, a cut-off node had written the range 3 s before, which is a [documented delay](../docs/guarantees.md#delays-during-a-failure). The third's blocker is unknown.
- One durable lock without a conflict was lost, when four nodes failed together; three is the documented limit.
- At fixed addresses `node restart` waited for the desktops' share modes until its timeout, and SIGTERM for their locks. So run 3 used `drain --force`, `restart` and `enable`,
  which took 23 to 35 s per node. Of 37 durable handles of the further clients, it lost the one of the bug above.

## Failovers

| Run | The master hangs: seconds until its declared death | Of those, after its eviction | The power loss; the three hosts | Withheld from the median and the worst node |
|---|---|---|---|---|
| 2 | 13.1 (a power loss) | 6.4 | | 9%, 44% |
| 4 | 8.5, **18.6**, **15.7**, 10.3, 7.6, 8.0, 11.9 | 4.1, 13.0, 8.9, 3.6, 3.6, 4.0, 4.3 | 7.5; 11.3 | 9%, 40% |
| 5 | 11.1, 8.2, 7.7, 8.5, 12.5, 9.8, 7.0 | 6.0, 2.3, 3.6, 3.6, 5.4, 5.0, 1.2 | 5.9; 11.6 | 8%, 25% |
| 6 | 7.0, 7.8, 8.0, 5.2, 5.7, 6.9, 9.1 | 2.5, 3.1, 1.8, 1.1, 1.2, 1.6, 0.6 | 7.0; 6.1 | 5%, 28% |
| 7 | 6.7, 5.2, 7.7, 7.2, 7.7, 6.3 | 3.8, 2.4, 3.0, 2.8, 3.4, 2.8 | | 5%, 32% |

The metadata server's history of requests shows what the 18.6 s waited for, and the two changes remove those steps. **But a gain in the total is not proven.** The
old build was as fast in run 7, when the machines were faster: the changes halved the time after the eviction, and the eviction came later. No run of both
changes met the conditions of run 4, so P3 can still be broken there. The limit on proposers [was reverted](bugs/rank-delay-postpones-release.md).

## The stalls of a minute

They are no wait for a failed node. Run 1 had them without any fault, and in run 2 they began before the first. 85% of the timeouts were in the directory
of 30,774 entries, which gets 12% of the opens and stats. On the affected nodes dozens of the daemon's threads waited in the kernel's `fuse_lock_inode`. A
failure makes it worse, because the next master of that directory needs a scan, and the failed node's clients reopen their files. The generator resets a connection after 60 s. The earlier
run's history is gone, so that this explains its 65 s is inferred.

A listing of that directory took 44 to 297 s, and 21 of the 31 in runs 1 to 5 ended with their connection.

## Slow machines

In run 2 the machine that lost 44% of its time had 275 of about 420 timeouts. Its p99 was 15 s, against 7.5 s on the median node. It was found degraded before that load began, by its
messages. That did not help its SMB clients, which cannot leave a fixed address. Of 40 degradations in runs 1 to 6, one was for slow storage.
