# Suspected bugs of files and names that were not changed

**Found by** a review (by a model) of the manual and the journal, and by testers' leads. Only the first was run; the others were judged from the code and the manual.

| Suspicion | Result |
|---|---|
| A joining node learns of lost writes too late | Refuted. It opens nothing until every member has answered its join, and each has sent its losses before. See `FirstRequestOfAJoiningNodeKnowsOfTheLoss` |
| A replacing hard link keeps its target's case | As the manual says. The rename's case is [completed](bug-rename-of-several-calls.md) |
| An append-only handle ignores its offset, and a handle keeps a time that it has set | Both are promised |
| Reserving space and setting the change time have no effect; some smbtorture tests fail; listings give no size of extended attributes; a stream's write keeps the last-write time | Documented differences from Windows, which lose no data |
| A file whose creator died stays private | Its creation was not acknowledged, and its owner can delete it or set its entries |
| A pipelined unlock passes its handle's unanswered lock request | The protocol requires the client to await that answer |
| A file is renamed while its stream is open | The stream's handle follows it. A delete-pending stream now [refuses the rename](bug-deleted-stream-of-renamed-file.md) |
| A rename reports its file as modified | So does NTFS |
| An unprivileged daemon cannot reopen a file that has lost its write bit | True, and not attempted. The request fails with `ACCESS_DENIED`, and earlier writes were synced at the eviction |
