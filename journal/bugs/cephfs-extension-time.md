# An extension on ceph-fuse set the last-write time to 1970

- **Found by:** an independent tester (a model) of the Linux client.
- **Symptom:** A file that was enlarged and not written had the time 1970-01-01. A change to the same size left the
  time.
- **Cause:** ceph-fuse's `ftruncate` does that.
- **Fix:** On ceph-fuse a change of size is followed by `futimens`.
- **Cost:** One FUSE request per change of size.
- **Test:** `tests/storage/test_set_times.py`: `test_size_change_on_cephfs_sets_the_current_time`.
