# A directory's last-write time missed changes of its entries

**Found by** an independent tester (a model) of file semantics. For up to 10 s after a create, a stat or listing showed the directory's old time.

**Cause.** A change of an entry claims that entry, but not the directory's own entry in its parent.

**Fix.** A directory's cached value serves only to traverse it. Claiming it instead would add two claims to every change, on one hot
record, and would keep a busy directory out of the cached paths.

**Cost.** A stat, open or listing of a directory reads its attributes from the storage, and a listing those of each subdirectory.
`CachedEntriesTest` therefore counts scans and the calls below the directory, not those on the directory itself.

**Test.** `test_change_of_entries_shows_in_time_of_directory` in `tests/integration/test_stale_names.py`.
