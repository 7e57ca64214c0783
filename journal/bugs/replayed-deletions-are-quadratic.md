# Replayed deletions stalled the survivors

**Found by** an independent test of a crash with 120,000 open files that were delete-pending. Unrelated requests waited for up to 83 s.

**Cause.** Each lookup scanned the blocks of all replays.

**Fix.** `RecoveryGate` indexes them by path and by ancestor. All replays still start at once.

**Cost.** One map entry per ancestor of each replay.

**Test.** The tests of interrupted changes cover the index. None measures its cost.
