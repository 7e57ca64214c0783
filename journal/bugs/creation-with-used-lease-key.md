# An open during a rename blocked the name for 30 s

**Found by** an independent tester (a model) of SMB. A client opened its leased file again, with `open_if` and the same key, while another renamed it to a backup.
The open failed after 30 s and left an empty file, with which the editor's creation of its document collided.

**Cause.** A key belongs to one file, but that was checked only before the lookup. The record then refused the new file's open, and the creator took
that for a conflict with a removed file of the same inode number.

**Fix.** The creator checks the key under the name lock. If another open takes the key after that, it opens the record without a lease, removes the file, and reports `INVALID_PARAMETER`.

**Test.** `test_key_becomes_used_during_the_creation`.
