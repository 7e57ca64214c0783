# The switch to buffered I/O discarded the report of a lost write

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** The storage lost a first write and reported that once. The flush and the close succeeded.
- **Cause:** A handle that shares nothing was reopened at its second transfer, and `dup3` discards the result of the old
  descriptor's close. A loss that was reported to a later write was taken for that write's refusal.
- **Fix:** A writer is reopened before its first write or never. The fallback for storage that rejects direct transfers
  syncs first. A handle that denies writing keeps checksums of its unsynced writes on network storage; after a failed
  write it syncs, reads them back, and fails if one differs. A write that the handle has overwritten in part is not
  compared. Handles that share writing are not compared either, since others may change their ranges; their writes are
  direct. A change of size now fails after a loss.
- **Failed attempts:** Failing the handle at every failed write was rejected, because a write to a full disk must be
  repeatable.
- **Cost:** On network storage: a reopen for a save of one small write, a hash of each write of a handle that denies
  writing, and a sync per 4,096 of those.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_loss_before_the_second_write_fails_the_handle`,
  `test_refused_write_after_overlapping_writes_can_be_repeated`.
