# An audit query missed changes through another share (D38)

**Found by** reading the manual, and an independent tester (a model) of volumes for `--limit`. A query for a deleted file showed nothing if its
deleter had used an enclosing or enclosed share. `--limit` dropped the gap of a crash although it overlapped the events shown.

**Cause.** Events have the client's share and path. A crash's gap is sorted by its start, and counted as an event.

**Fix.** The command also queries the path under each share whose directory overlaps it, and applies no limit to gaps.

**Cost.** One pass over the log for each overlapping share.

The rest of D38 and J20 gives no wrong answer: each loss of events shows as a gap. Preventing those would make requests wait for the log.

**Tests.** `test_path_matches_changes_through_overlapping_shares` and `test_limit_keeps_a_gap_that_overlaps_the_events_shown`.
