# The right to traverse read files

**Found by** an independent tester (a model) of permissions: `allow:erik:traverse` on a directory let erik read its files through an SMB open for execution.

**Cause.** The default flags passed the bit on to files, where it means execute, and SMB clients need that to include reading.

**Fix.** The node splits such an entry of a native request, so the command line, Python and C++ agree. Descriptors that an SMB client sends are stored as they are, as in
Windows. Stored entries cannot be told from deliberate ones, so the changelog has an upgrade step.

**Test.** `test_right_to_traverse_reads_no_file` in `tests/integration/permissions/test_private_files.py`.
