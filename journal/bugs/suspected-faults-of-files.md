# Suspected bugs of files and names that were not changed

**Found by** a review (by a model) of the manual and the journal, and by testers' leads.

| Suspicion | Result |
|---|---|
| A joining node learns of lost writes too late | Refuted. It opens nothing until every member has answered its join, and each has sent its losses before. See `FirstRequestOfAJoiningNodeKnowsOfTheLoss` |
| Hard links on ceph-fuse are stale after a save | Refuted for three mounts on one host: after each of 100 saves over an open file with three links, every node read and listed all names correctly, and its handle without a descriptor found the old content |
| A pipelined unlock passes its handle's unanswered lock request | Not reproduced: 24 SMB downgrades that were pipelined while a master was paused all succeeded, and left the shared lock |
| A file is renamed while its stream is open | Run: the stream's handle follows it, and its later write is saved. A delete-pending stream [refuses the rename](deleted-stream-of-renamed-file.md) |
| An append-only handle ignores its offset | Run: true, and promised |
| A handle that has set the time restores it after another's write | Run: only at its own next write, as promised, and not at a flush |
| Reserving space has no effect, and a stream's write keeps the last-write time | Run: true. These are documented differences from Windows, which lose no data |
| A replacing hard link keeps its target's case; listings give no size of extended attributes; of two snapshots in one second, one is shown | Not run again. They are documented, and SMB names a snapshot by its second |
| smbtorture's failures hide a wrong answer (D29) | Run with 4.17. `create.open`, `dir.one` and `dir.modify` stop in their set-up, which sets the change time (D27); Linux has no call for that. `create.gentest` and `create.blob` expect a refusal of a parameter and a reservation of space; a direct probe showed that the device and volume attributes are accepted. `rw.invalid` expects a full disk, `lock.replay_broken_windows` a resilient handle without a lease, and `lease.v2_complex1` gets its break on the client's other connection. `lease.lock2` and `lease.lock3` need 4.25, and were not run |
| A rename over an open file reports a modification (J19) | Run: removed, old name, new name, and modified for the attributes and creation time, which that name does change. The manual lists that event, and `notify.mask` of 4.17 passes |
| An overwrite keeps extended attributes (D32) | Run: true, and documented |
| Two stored names with one escaped form (D32) | Run: both are listed. Read, stat and deletion all reach the one with that exact spelling, and after its deletion the other opens |
| A stat returns a size that the file got only after its rename | Read: the stat has found the file before the rename, and follows it, as an open with a query does. It misses no acknowledged change |
| A deletion trusts a repeated sync of its directory | Read: each attempt looks the name up again, through a new descriptor, so it repeats an unlink that the storage has undone |
| A stream that is deleted on close is not synced, although another handle can cancel that | Read: the cancellation syncs it |
| A crash leaves an empty intent | Read: true. It blocks no name after the listing, and takes no data block |
