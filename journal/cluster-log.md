# One log for views and transactions

**Problem.** Views and persistent transaction batches share one log, so that a new view takes the
index at which a deposed master would commit. With thousands of batches a second, two things go
wrong. Every node's lease renewal reads to the tail four times a second. And a view proposal must
win an index against a writer that never pauses.

## Options

1. *Read every entry.* A renewal costs an open, a stat and a read per batch, on every node. Rejected
   without building it.
2. *Separate logs for views and batches.* Renewals are cheap, but a new master must then seal the
   batch log in a second step, which is the same race again. Not built.
3. *A hint file with the latest view's index.* It is updated after the append, so a crash between
   the two leaves it stale, and a lease cannot depend on it. Not built.
4. **Each entry names the latest view or address entry before it.** A renewal finds the tail by
   exponential search over the names and reads that one entry. Chosen: with up to 1,100 new batches a
   read takes at most 30 file calls (`FindsTailWithLogarithmicCallCount`).

An entry does not contain its own index. A proposer therefore writes and syncs once, and then repeats
only the tail search and `link()`, while its competitor needs two syncs per index. This is a bias,
not a proof. In the simulator, where a sync costs no more than any other call, a view wins within
the test's 20 ms against back-to-back batches (`ContinuousBatchesDoNotStarveView`).

## Departures from the first design

- **Compaction keeps views.** The design put the view into the snapshot. A lagging node would then
  read all persistent data to renew its lease, and could skip views. Views are few and small.
- **After a `link()` error the writer compares inodes, not content.** Two writers can offer equal
  bytes, and compaction can empty the entry before it is read back.

## Open

Names are never reused, so `log/` grows by one empty inode per batch. Deleting them needs every
reader and writer to check a compaction floor after each operation. That is worth building if
transactions become a steady load rather than administration.
