# A flush confirmed data that another handle had lost

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** After a failed writeback on ext4, a second handle read the data from the page cache, and its flush
  succeeded.
- **Cause:** A flush returned only its own handle's status, and the kernel keeps pages that it could not store.
- **Fix:** A flush fails while any handle of the file has lost writes. When such a handle gives up its descriptor, the
  cached pages are dropped, so later readers see what is stored.
- **Failed attempts:** Dropping the pages at the failed sync left the writer no way to read its data back.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_flush_does_not_confirm_what_another_handle_has_lost`.
