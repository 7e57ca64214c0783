# An audit query hid gaps

**Found by** three independent testers (models). A query with `--until` showed nothing for a period whose events were removed, one with `--since` nothing for a
crash, and no query showed that the cluster directory had been rolled back.

**Cause.** A gap had one time, by which it was filtered like an event. The recovery recorded none.

**Fix.** A gap is a period. That of a crash or damage lasts until the node's next segment, and a written one from its field `since`, or else from the beginning.
The recovery from a rollback and the replacement of a cluster directory write one.

**Tests.** `test_removed_events_are_a_gap_in_their_own_period` and `test_crash_is_a_gap_from_the_last_event_until_the_restart` in
`tests/integration/test_audit_queries.py`; `test_removed_node_stays_removed_and_its_event_leaves_a_gap` in `tests/integration/test_lost_log.py`.
