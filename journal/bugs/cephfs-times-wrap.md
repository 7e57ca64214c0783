# Times wrapped around on ceph-fuse

- **Found by:** an independent tester (a model) of the Linux client.
- **Symptom:** 1969 became 2106, and 2128 became 1992.
- **Cause:** ceph-fuse keeps the low 32 bits of the seconds.
- **Fix:** There, times are clamped to the range from 1970 to 2106.
- **Test:** `tests/storage/test_set_times.py`: `test_cephfs_keeps_the_nearest_time_that_it_can_represent`.
