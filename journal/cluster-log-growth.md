# The growth of the cluster log

Each entry keeps an inode, because its name is what makes a paused writer's `link()` fail.

| Source, estimated | Entries per year |
|---|---|
| 30,000 users who change their password every 90 days, and 20% turnover | 140,000 |
| A weekly rolling restart of 24 nodes, at about 10 entries each | 12,000 |
| An application that commits once a second | 32 million |

The first two are negligible beside the files of a 400 TB share, and a reader finds the tail in O(log n)
lookups. The third is not.

| Option | Verdict |
|---|---|
| Delete old names, and check a lower bound after `link()` | The paused writer wins the name first, and a paused reader can see its entry |
| A directory per segment, deleted as a whole | A writer with its descriptor can link between the `unlink()` and the `rmdir()` |
| Rename links of one empty file over the old entries | Saves the inodes but not the names. A rename that is not atomic for other hosts would show a false tail |
| Publish the bound, delete all staged files, then delete the names; a writer stages, checks the bound, and links | No writer wins an old name, provided that a listing has every name that another host created, and that a delayed `link()` of a deleted file fails |

The last would work only on storage where a delayed `link()` of a deleted file fails, which a joiner cannot
test. The first release therefore left the log unbounded.

## Decision: the first option, with a check after reads too

Rejecting it was a mistake. The paused reader's problem has the same solution as the writer's: list the
snapshots afterwards, and discard the result if the newest covers the index. The objection that every renewal
would read that bound fell away when renewals stopped reading the log.

- **The view.** Putting it into the snapshot would make membership read up to 64 MiB, and needs a new format.
  Retaining the entry of the snapshot's latest state needs neither. That name is never deleted, so nobody can
  link it again. Logs of the first release open unchanged, and the next compaction deletes their empty files.
- **Cost.** One listing of a directory with one name per access: an open, a read and a close.
- **Skipped views.** A commit waits for every member, so a member has seen the latest view before a snapshot
  can cover it. Only a joiner can miss one.

## Reading the tail

After a restore the last entry has up to 64 MiB, and each node read and decoded it four times a second only to
learn which view preceded it. The copies overflowed the control heap into the general heap, whose deferred frees
wait for another thread; on an idle node none came, which leaked over 100 MiB/s. Skipping an unchanged tail would
have hidden the leak but left one long read on the path of a failover. A batch now begins with a 27-byte header
with its own checksum, and an overflowing control thread frees the deferred blocks itself.

## A full volume

Deleting a ballast file frees space for whoever writes next, which on a full volume is usually a client. So views
overwrite a preallocated file instead. Claiming one by `rename()` would let a retransmitted `link()` of the
replenisher put a published entry back into the reserve. A writer therefore links the file, removes the reserve's
name, and proceeds only if the link count is one.

## Rollback

A replica whose position was not in the log used to be rebuilt silently, also when the log merely could not be
read. It now stores the cluster ID, which tells a rollback from another cluster's disk, and its last view, because
a rollback without a lost commit still repeats fencing tokens. Repairing automatically from the first replica that
proves a rollback was rejected: that node may have been down for a month.
