# A cached write lands on a direct change after a crash

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A Linux writer's node crashes, and the file is then restored directly on the storage: its cached writes land in the
restored file.

**Cause.** The writer's own last write left a change time that no surviving node knows, so a later one proves nothing.

**Fix.** The writer's entry in the file's attribute now has a deadline, on the storage's clock. A write that begins more than 1 s after the
entry was stored first renews it, and one that completes late or fails stores the modification time afterwards. A lost handle is refused if the file's change time is
beyond the deadline, unless its modification time lies in that period or is the stored one, as after a client has set it. So a rename does not count, but a
restoration with an older modification time does. On network storage, a node measures the offset of that clock once a minute, from the change time that
its own attribute has left.

| Rejected option | Reason |
|---|---|
| Refuse every such writer, as 0.3.0 did | It loses its cached writes after each crash |
| Store the file's state when its handle becomes idle | It does not cover a writer that is busy at the crash |
| Store the state after each write | It triples the calls, and proves nothing after a crash during a write |
| Accept the modification time from before the period | That is the time of the backup that is most likely restored |

**Open.** A direct change within 1.5 s of the start of the writer's last write passes for that write, and a handle that survives keeps its lease. Both
equal a direct change beside a connected client, which breaks no lease either.

**Cost.** The first write costs what it did. Each further second of writing under write caching costs the attribute lock and two calls, and
the offset three calls a minute for each volume. A sole writer's descriptor fails if all nodes crash during a write that the storage has delayed for over 0.5 s, or if a clock
was stepped by that much between the measurement of its offset and the last write.

**Tests.** `test_cached_write_replaces_no_direct_change`, which now waits for the period's end before its direct change, and
`test_slow_write_is_not_taken_for_a_direct_change`.

**Expected failures.** `test_cached_write_replaces_no_immediate_direct_change`, `test_cached_write_replaces_no_direct_change_beside_a_surviving_handle`.
