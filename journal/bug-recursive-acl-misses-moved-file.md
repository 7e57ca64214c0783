# `acl set --recursive` missed a file that moved within the tree

**Found by** an independent tester (a model) of access control: the command succeeded, and a revoked user could still write.

**Cause.** It made one pass, and the file moved to a directory that was already listed.

**Fix.** It lists the tree again, and updates each new pair of path and file ID, until a pass changes no entries. After ten passes it fails.

**Second fix.** Two moves still hid a file from both passes (`test_file_that_two_moves_hide_is_updated`). Further passes now list each directory whose times have changed, until none has: then
no file is hidden, unless it moved within one tick of the storage's clock after an earlier change. A tree in use never gets there, so they end with the tenth pass.

**Open.** A file that renames hide from all ten: `test_file_that_moves_hide_from_every_pass_is_updated`. Failing instead would fail on every share in use.

**Rejected on paper.** A watch reports a move between
directories as a removal and an addition, like each save's temporary file, so it has no end either.

**Cost.** At least one more listing of the tree, a hash for each file, and up to ten stats of each directory.

**Test.** `tests/integration/cli/test_recursive_acl.py`.
