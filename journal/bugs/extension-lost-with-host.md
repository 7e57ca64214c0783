# A host's failure undid an extension on CephFS

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** A handle that shared everything extended a file under a lock, and unlocked. After its host failed, the
  file had its old size.
- **Cause:** A CephFS client keeps a larger size in its cache, also for a direct descriptor.
- **Fix:** On network storage, a handle that shares reading or writing syncs a change of size before the answer.
- **Cost:** One sync per such change.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_extension_of_a_shared_file_survives_its_host`.
