# A move failed a waiting hard link or a directory's rename

**Found by** an independent test of planned moves and reconnections.

**Symptom.** They got `FILE_NOT_AVAILABLE` and the internal status 0xE0000110.

**Cause.** The front end repeated only opens and renames, and only after `kRetry`.

**Fix.** It repeats hard links too, and any request that a move has withdrawn.

**Test.** `test_waiting_name_change_continues` in tests/integration/smb/test_moved_handles.py.
