# CephFS reverts a saved last-write time (open)

**Found by** the fault tests, and reproduced on Ceph 16.2 by a developer (a model).

**Symptom.** A handle that shares nothing writes a file, sets its last-write time, flushes and closes. Its host is then evicted. In 5 of 6 files the time
changed, and in 6 of 6 if the metadata server restarted too. Handles that share everything kept it in the same run.

**Probable cause.** The metadata server recovers the files that the evicted client could still write, and takes the time from their objects.

**Not fixed.** A flush before or after the time is set does not help. Keeping the time in an extended attribute as well was not tried: a node could
not tell a reverted time from that of a later direct write.

**Test.** `test_saved_time_survives_the_eviction_of_its_writer` in `tests/storage/test_set_times.py`, expected to fail.
