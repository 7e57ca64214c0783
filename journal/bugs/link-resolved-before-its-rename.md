# An open file was lost after two failed renames

**Found by** a developer (a model), in a sweep of the simulator.

**How it showed.** A rename that replaces a name of another letter case failed twice with storage errors. A later read of the handle
failed with `UNEXPECTED_IO_ERROR`, and the log called the file removed.

**Cause.** The first failure's recovery waited for the name locks of the second rename. It then kept the file's intermediate name as
its only one, before the second rename's intent changed that name.

**Fix.** Once it has the name locks, the recovery checks again that no intent blocks a name.

**Test.** `FailedRenameTest.HandleKeepsItsFileAfterTwoRenamesThatChangeTheCase`.
