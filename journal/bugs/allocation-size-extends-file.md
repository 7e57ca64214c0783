# An allocation size extended a file

**Found by** a developer (a model), by reading the code, and reproduced with a blocked truncation.

**Symptom.** One client truncated a file or stream of 100 bytes to 0, while another set its allocation size to 50. The size ended at 50, which
neither order gives.

**Cause.** The request compared the size before it took the lock that orders size changes.

**Fix.** It compares again under that lock.

**Cost.** One more storage call for an allocation size that truncates.

**Test.** `test_allocation_size_does_not_extend_a_truncated_file` in tests/integration/smb/test_size_changes.py.
