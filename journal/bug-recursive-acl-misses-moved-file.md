# `acl set --recursive` missed a file that moved within the tree

**Found by** an independent tester (a model) of access control: the command succeeded, and a revoked user could still write.

**Cause.** It made one pass, and the file moved to a directory that was already listed.

**Fix.** It lists the tree again, and updates each new pair of path and file ID, until a pass changes no entries. After ten passes it fails.
A file escapes only if further renames hide it from the second pass too. That is open: `test_file_that_two_moves_hide_is_updated`.

**Rejected on paper.** A pass during which no directory changes would be a proof, but a share in use has none. A watch reports a move between
directories as a removal and an addition, like each save's temporary file, so it has no end either.

**Cost.** At least one more listing of the tree, and a hash for each file.

**Test.** `tests/integration/cli/test_recursive_acl.py`.
