# A truncated `descriptor-key` failed every open without a message

**Found by** an independent test of the operator's tools.

**Cause.** The daemon ignored that error at its start, and later mapped it to `UNEXPECTED_IO_ERROR`.

**Fix.** The start logs an error with the file's name and the remedy. The node keeps running, because storage with `security.NTACL` never needs the key. A key with changed bytes is still not detected, since it has no checksum.

**Cost.** None.

**Test.** `test_damaged_key_is_named`.
