# A stat found the old name of a rename after the new one

**Found by** an independent test of the known issues.

**Cause.** Without `RENAME_NOREPLACE` a rename links and then unlinks, and a lookup took no lock.

**Fix.** A lookup that reads a file with several links from the storage asks whether its entry is claimed, and if so waits for the entry's lock. A listing can still show both names.

**Cost.** One round trip per uncached lookup of a hard-linked file on network storage.

**Test.** `test_stat_of_the_new_name_awaits_the_unlink_of_the_old_one`.
