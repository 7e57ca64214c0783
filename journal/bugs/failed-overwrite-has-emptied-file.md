# An overwrite that had emptied its file reported `DISK_FULL`

**Found by** an independent tester (a model) of the storage, who failed each call in turn.

**Cause and fix.** The error of a call after the truncation was passed on, although it denies any change. It is now `UNEXPECTED_IO_ERROR`.

**Test.** `OverwriteThatHasEmptiedItsFileReportsNoDefiniteFailure`.
