# A listing kept the size of a write that the storage had lost

**Found by** a developer (a model), from a simulator run in which a listing and a later open disagreed after a failed sync.

**Cause.** A close reads the file's size while it syncs, and gave it to the name cache even if the sync had failed and discarded the data.

**Fix.** A handle whose sync has failed leaves no value there.

**Test.** `test_listing_has_the_size_that_a_failed_sync_has_left` in tests/integration/smb/test_failed_saves.py.
