# A save followed the old target of a replaced symbolic link

**Found by** an independent tester (a model) of file semantics. On network storage, a save through a link that had been replaced directly overwrote
the old target, up to 60 s later.

**Cause.** The target was part of the cached value, and the open verified only the file that it led to.

**Fix.** A link's cached value is never used. **Cost:** each use of a link reads it from the storage.

**Test.** `test_open_follows_current_target_of_replaced_link` in `tests/integration/test_stale_names.py`.
