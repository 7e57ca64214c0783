# A changed file kept its archive attribute clear

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** After a write whose program restored the last-write time, and after a move, an incremental backup omitted
  the file.
- **Cause:** The attribute was only derived from a modification time that differs from the one at which it was cleared.
- **Fix:** A change of that time first makes the derived attribute permanent. So do a write under a fixed time, a
  stream's write, a rename and a hard link.
- **Cost:** Two calls per change of the last-write time, and one per write under a fixed time.
- **Test:** `tests/integration/smb/test_archive_attribute.py`.
