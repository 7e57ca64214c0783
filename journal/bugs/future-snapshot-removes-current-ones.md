# A snapshot with a future date made the schedule remove each new one

**Found by** an independent test of the documented limits, with a snapshot from a clock that was a year ahead.

**Cause.** The rotation kept the greatest names.

**Fix.** It counts and removes only the snapshots that precede the current one. So a clock that is behind removes no recent snapshot either.

**Cost.** A snapshot with a future date stays until that date has passed.

**Test.** `test_snapshot_with_a_future_date_displaces_none`.
