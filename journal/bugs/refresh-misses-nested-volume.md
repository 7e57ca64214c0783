# `share refresh` missed the volumes inside the share

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** A direct change on a nested volume stayed invisible after the command.

**Cause:** It discarded the cache of the share's own file system ID only.

**Fix:** It covers every recorded volume below the share's path.

**Test:** `test_refresh_covers_nested_volumes` in tests/storage/test_share_roots.py.
