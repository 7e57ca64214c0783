# `share refresh` missed the cached names of previous versions

**Found by** an independent test of caches.

**Cause.** A version has a file system ID of its own, and the refresh discarded only the share's.

**Fix.** It discards those of all versions too.

**Test.** `test_refresh_shows_a_file_that_was_added_to_a_version`.
