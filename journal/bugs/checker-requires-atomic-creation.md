# The history checker required an unanswered creation to be atomic

**Found by** an independent tester (a model): `tests/promises/check_promises.py --seed 91343 --duration 420` reported two `stale_value`. A listing showed a name whose
creation was unanswered, and a later stat, also sent before that answer, missed it.

**Cause.** A creator whose inode number may still have a handle [removes its file and creates another](reused-inode-of-open-file.md). That happened 4,662 times in the run's
42,104 creations. Both misses fell in the last 10 ms of a creation of 41 ms, where that step is. The code has no other step that removes the name.
`test_no_open_gets_the_first_file_of_a_repeated_creation` forces that gap.

**Result.** The rule was wrong. Only an acknowledged creation is promised to be visible, and one that fails or is withdrawn is undone in the same way. No open gets the first file.
The checker now accepts exactly this order: both reads overlap one open that reports a creation, and the first shows the empty file. It counts it as `name_missed_during_creation`.
The run's history has those two, and its other violations remain.

**Rejected.** Renaming the second file over the first: a crash would leave a hidden name that prevents the directory's removal. Letting a stat wait for the name lock: it would wait for
a silent creator's death, and a listing would still miss the name.
