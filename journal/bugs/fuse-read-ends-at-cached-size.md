# A read on FUSE missed another node's flushed append

**Found by** an independent test of file data on network storage: 17 to 20% of the locked reads got `END_OF_FILE` while another client of the reader's node wrote elsewhere in the file.

**Cause.** FUSE discards the answer to a `getattr` that overlaps a local write, so direct reads still ended at the old size. `ReadFile` took that empty read for a truncation.

**Fix.** An empty read below the known size reloads the size with `lseek(SEEK_END)`, which excludes local writes, and repeats.

**Test.** `assert_appends_are_read_beside_a_local_writer`, on every tested storage.
