# CephFS reverts a saved last-write time

**Found by** the fault tests, and reproduced on Ceph 16.2 by a developer (a model).

**Symptom.** A handle that shares nothing writes a file, sets its last-write time, flushes and closes. Its host is then evicted. In 5 of 6 files the time
changed, and in 6 of 6 if the metadata server restarted too. Handles that share everything kept it in the same run.

**Probable cause.** The metadata server recovers the files that the evicted client could still write, and takes the time from their objects.

**Fix.** The time is also stored in an extended attribute, with the minute that contains the last write. A stored time within that minute
counts as reverted. A later direct write lies beyond it, and a client's change of data removes the attribute, since its host's clock can be behind.

**Limits.** Programs on the storage see the reverted time. A time that they set within that minute is hidden.

**Second fix.** The time still reverted if the file's previous time was not that of its last write: after a change of size, or in a tree that was copied with its times. Counting every earlier time
as reverted would hide a direct `cp -p` over the file. But such programs set the access time too, and a recovery does not. So the attribute also has that, and while it is unchanged, any time up to the setting counts
(`test_saved_time_survives_an_eviction_long_after_the_last_write`). That hides a direct `touch -m` to such a time. Once the access time has changed, only the minute applies.

**Failed attempt.** A flush before or after the time is set does not help.

**Cost.** On CephFS, one read of an attribute for each write, and one write of it for each time that is set or restored.

**Tests.** `test_saved_time_survives_the_eviction_of_its_writer` and `test_change_of_data_on_cephfs_ends_a_set_time`.
