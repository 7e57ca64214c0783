# A read returned parts of two versions

**Found by** an independent checker (a model) of recorded histories: 2 of 61,505 reads without a lock.

**Cause.** A short read continued at its end if the file had grown meanwhile. Beside a write of `new text` over `old`,
it returned `old text`.

**Fix.** Such a read starts again. A read that ends at the end of the file makes the same calls as before.

**Test.** `test_read_beside_an_extending_write_returns_one_version`.
