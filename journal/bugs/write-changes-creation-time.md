# A write moved the creation time

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** On storage without birth times, a write 3 s later moved the creation time by 3 s.
- **Cause:** Unless a client had set it, it was the earlier of the modification and change times.
- **Fix:** There it is stored at the creation, and for an existing file before its first writable open or change of
  time. Storage without extended attributes, and directories that were created directly, still derive it.
- **Cost:** One written attribute per creation on such storage, which includes ceph-fuse.
- **Test:** `tests/storage/test_creation_times.py`.
