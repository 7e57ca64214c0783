# `acl set --recursive` missed a file that moved within the tree

**Found by** an independent tester (a model) of access control: the command succeeded, and a revoked user could still write.

**Cause.** It made one pass, and the file moved to a directory that was already listed.

**Fix.** It lists the tree again, and updates each new pair of path and file ID, until a pass changes no entries. After ten passes it fails.

**Second fix.** Two moves still hid a file from both passes (`test_file_that_two_moves_hide_is_updated`). Further passes now list each directory whose times have changed, until none has: then
no file is hidden, unless it moved within one tick of the storage's clock after an earlier change. A tree in use never gets there, so they end with the tenth pass.

**Third fix.** Renames could hide a file from all ten passes. A directory's times do not tell a move from a creation, so failing after a change would fail on every share in use. Each node now counts
its moves, in 4,096 counters by the hashes of the destination's ancestors, without a message. The command reads their sum before and after each pass, and ends with the first pass that no move has overlapped. It fails after 20.
A rename within a directory counts only for a directory, or for a file without inherited entries, so saves do not. Excluding moves instead would block users for as long as a pass takes.
A move directly on the storage, or through a second mount, is not counted (`test_file_that_moves_hide_from_every_pass_is_updated_or_reported`).

**Rejected on paper.** A watch reports a move between
directories as a removal and an addition, like each save's temporary file, so it has no end either.

**Cost.** At least one more listing of the tree, a hash for each file, and up to ten stats of each directory.

**Test.** `tests/integration/cli/test_recursive_acl.py`.
