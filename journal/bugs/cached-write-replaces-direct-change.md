# A cached write lands on a direct change after a crash

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A Linux writer's node crashes, and the file is then restored directly on the storage: its cached writes land in the
restored file.

**Cause.** The writer's own last write left a change time that no surviving node knows, so a later one proves nothing.

**Open.** Refusing every such writer, as 0.3.0 did, loses its cached writes after each crash. See
[the design](../linux-lost-handles.md). Two further options would only narrow the gap, and were not built:

| Option | Remaining gap | Cost |
|---|---|---|
| Store the file's state when its handle becomes idle | A writer that was busy at the crash | Two calls for each burst of writes |
| Store a time that the writer's modification times will not exceed, and renew it | A direct change within that time, or one that keeps an older modification time | A call per period, and the clocks of two hosts |

**Expected failure.** `test_cached_write_replaces_no_direct_change`.
