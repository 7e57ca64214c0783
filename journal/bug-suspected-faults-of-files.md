# Suspected bugs of files and names that were not changed

**Found by** a review (by a model) of the manual and the journal, and by testers' leads.

| Suspicion | Result |
|---|---|
| A joining node learns of lost writes too late | Refuted. It opens nothing until every member has answered its join, and each has sent its losses before. See `FirstRequestOfAJoiningNodeKnowsOfTheLoss` |
| Hard links on ceph-fuse are stale after a save | Refuted for three mounts on one host: after each of 100 saves over an open file with three links, every node read and listed all names correctly, and its handle without a descriptor found the old content |
| A pipelined unlock passes its handle's unanswered lock request | Not reproduced: 24 SMB downgrades that were pipelined while a master was paused all succeeded, and left the shared lock |
| A file is renamed while its stream is open | Run: the stream's handle follows it, and its later write is saved. A delete-pending stream [refuses the rename](bug-deleted-stream-of-renamed-file.md) |
| An append-only handle ignores its offset | Run: true, and promised |
| A handle that has set the time restores it after another's write | Run: only at its own next write, as promised, and not at a flush |
| Reserving space has no effect, and a stream's write keeps the last-write time | Run: true. These are documented differences from Windows, which lose no data |
| A replacing hard link keeps its target's case; setting the change time has no effect; some smbtorture tests fail; listings give no size of extended attributes; a rename reports its file as modified | Not run again. They are documented |
