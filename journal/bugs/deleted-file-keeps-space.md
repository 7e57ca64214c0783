# A deleted file kept its space after the answer

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** On a full volume, a write that followed an acknowledged deletion got `DISK_FULL`.
- **Cause:** The file's descriptors were closed up to 10 ms later, in a batch.
- **Fix:** The close of a deleted name and a replacing rename wait for the node's earlier closes. A handle that another
  node closed in the 10 ms before the deletion can still delay the release by that time.
- **Cost:** One storage job per deletion.
- **Test:** `tests/storage/test_full_volumes.py`: `test_removed_file_has_freed_its_space`.
