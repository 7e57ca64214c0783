# A cached write lands on a direct change after a crash

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A Linux writer's node crashes, and the file is then restored directly on the storage: its cached writes land in the
restored file.

**Cause.** The writer's own last write left a change time that no surviving node knows, so a later one proves nothing.

**Open.** Refusing every such writer, as 0.3.0 did, loses its cached writes after each crash. See
[the design](../linux-lost-handles.md).

**Expected failure.** `test_cached_write_replaces_no_direct_change`.
