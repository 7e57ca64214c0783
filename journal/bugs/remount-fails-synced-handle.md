# A refused request failed a handle that had lost nothing

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** A write, flush or truncation was refused while the mount was broken. After the remount, the handle's
  flush, rename and close failed.
- **Cause:** Each marked the descriptor as written, so its sync on the broken mount counted as a loss.
- **Fix:** Only a successful change marks it. An error of the mount fails a handle permanently only if it has unsynced
  writes. Writes that overlap a failed publication fail themselves, and can be repeated.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_remount_fails_no_handle_whose_writes_are_synced`.
