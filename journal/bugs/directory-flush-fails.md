# The flush of a directory failed

- **Found by:** an independent tester (a model) of access control.
- **Symptom:** The flush and the close of an existing directory gave `UNEXPECTED_IO_ERROR`.
- **Cause:** Its handle had an `O_PATH` descriptor, which `fsync` rejects.
- **Fix:** The flush opens the directory for reading.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_flush_of_a_directory_syncs_it`.
