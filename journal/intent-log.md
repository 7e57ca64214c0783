# One intent log per node

## The problem

A deletion had two durable forms that had to agree: a copy in the memory of four *backup nodes*, and a file in `intents/` with three syncs.
Neither named the deletion itself, only its file. So a node that had been cut off adopted a copy of a deletion that had ended, and a new
stream or link with that name became delete-pending. Three guesses limited the damage (`is_adopted`, `is_unique`, `VerifyDeletion`), a
lock ordered each file's intents, and a cancellation had to reach every member. Renames had eight reserve files for a full volume.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who reads a log? | Every node reads all logs at each death | Needs no message. But 24 nodes read 24 files while their requests wait, and on CephFS the log of a second, silent node blocks that until its fence. Rejected |
| | **Only logs of dead incarnations** | They are immutable, and their hosts are fenced. Chosen |
| How does B end A's intent? | It asks A | A close would wait for a silent node that no longer has the file open. Rejected |
| | It writes into A's file | Two hosts write one file. Rejected |
| | **A tombstone in B's log** | One local sync. Its collection needs a protocol, which the model checks. Chosen |
| What happens to a dead log? | A survivor copies it into its own | A node that has not read it yet would miss its intents. Rejected |
| | **It stays until its intents have ended** | The recovery master deletes it. Chosen |
| A deletion's ID | A random one, or a list of those of all deleters | A second deleter and a failed cancellation each need a further rule. Rejected |
| | **The record's version at the update** | It already increases and never repeats, so one tombstone ends all earlier deletions of that name. Chosen |
| Who logs a deletion? | Only the deleter | It can close, and the last handle's node then dies with an empty log (`ONLY_DELETER_LOGS`) |
| | **Each node that has the link open, for as long as it has** | A dead node's log is then exactly its lost claims, and the backup nodes are needless. Chosen |

A snapshot goes to the other segment of a pair, so that compaction needs no space and overwrites nothing that counts. After a failed
write or sync the next commit is such a snapshot, because a repeated sync can succeed without storing anything.

## Results

Counts of `budget_test`, before and after:

| Operation | Serial storage calls | Serial round trips | Syncs | Messages |
|---|--:|--:|--:|--:|
| Deletion by disposition | 31, 27 | 11, 8 | 5, 4 | 38, 19 |
| Word's save | 183, 175 | 51, 45 | 17, 15 | 155, 117 |

A node was killed with 6,000 deleted files open (three nodes, tmpfs, one run each on a loaded host). The last name was gone after 1.2 s before and 1.0 s
after, and the slowest read of another file took 0.40 s and 0.23 s.

The model's searches are exhaustive: 2.3 million states with two deaths, 2.0 million with a power loss, and 1.0 million with a join.

## What failed

- **A closed handle's intent stayed in its log** until a tombstone came, and its node replayed it at each death, in case the last holder had
  failed to log. Spin found the loss in 13 steps: the deleter dies before its own append, a third node that knows no intent lets a client
  save the file, and then the replay deletes it. Now a node ends its intent before its last claim, and reports a failed append to the deleter.
- **The end was stored once**, before the link's update. Spin found that an opener can still append the intent after it has acknowledged the
  tombstone. The end is now repeated after the update. That writes nothing if the tombstone is still there.
- **A rename on storage without `RENAME_NOREPLACE` got its intent in advance**, since a job can no longer write one. That included a change of
  case, whose replay took the only name for the old one of two, and removed it. Two of 3,000 simulator seeds found it.
- **The repetition of a dead deleter's propagation used an ordinary open.** A client's close was then not the last, and was answered while the name
  existed. That open is now closing from the start.
- **A refusal preceded the log.** A refused open waits for the request that has made the link delete-pending, but a migrated record returned without that
  request's ID, and the close of a link's only handle did not keep it pending. The master's adoption had hidden both. The sweep of interleavings found the
  first. Now the return waits for the request, and such a close stores its deletion if it takes over 0.1 s. A node's report carries the ID into a record that a takeover rebuilds.
- The second listing after an exchange first seemed needless in the model, which sent every tombstone every time. The code sends each once.

## Costs and limits

- A replay waits for a silent member, which may have a tombstone. That takes a death and a second failure together, and delays only the dead node's
  deleted or half-renamed files, and renames of their directories.
- Tombstones accumulate, at about 50 bytes per deletion, for as long as an evicted node is not fenced.
- A deletion costs each node that has the link open a sync, in parallel, and its last close there another.
- If a node's sync of an end fails and it dies before the next, a reader on the same host sees the end in the page cache. A power loss
  before that log's deletion, about 2 s later, restores the intent.
- An incarnation that starts on a full volume has no log until 128 KiB are free, and cannot end a replayed intent until then.

## Earlier leads

| Lead | Result |
|---|---|
| `orphaned_copies_` repeats a completed deletion | The copies are gone. `LastReaderCrashTest` |
| `HiddenLinkSweeper` removes a link that a rollback needs | Not through the same mount, but through another: it compared paths. A replay now blocks the replaced file by its inode number. `SweepThroughAnotherMountKeepsTheLinkThatAReplayNeeds` |
| `RemoveLinkDurably` trusts a repeated sync | True. The close now reports `UNEXPECTED_IO_ERROR`. The intent still ends, since it would otherwise delete a later file |
| A stat returns a size from after a rename | True, and no fault. A stat is a lookup and then a query of the file, in `stat(2)` and in SMB, where it is an open and a query. Any server gives that answer if a rename and a write come between them. It must only not be cached for the old name: `SizeFromAfterARenameIsNotServedForTheOldName` |
