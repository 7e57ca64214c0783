# One storage error undid a stream's deletion

**Found by** an independent tester (a model) who checked histories against the promises. After one `ENOSPC` at the last close, the stream could be opened again.

**Cause.** Its removal was repeated only after an I/O error.

**Fix.** It is repeated after the same errors as a file's.

**Test.** `test_removal_is_repeated_after_a_lack_of_space`.
