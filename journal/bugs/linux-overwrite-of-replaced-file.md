# A failed overwrite by Linux emptied the file

**Found by** an independent tester (a model) of the Linux client.

**Symptom.** A client had a file open that another then replaced. Its next `echo >file` failed with `ESTALE`, and left the new file empty.

**Cause.** The client sends the overwrite with the old file's lease key, and notices the other file only in the response. The node
admits a replaced file's key for another file, because Windows derives its keys from paths.

**Fix.** Linux has one key for each inode, so its overwrite with the key of another file fails with `INVALID_PARAMETER`, before the truncation.

**Limit.** With `smb.leases = false` the request has no key, and is an ordinary overwrite that succeeds on the server.

**Test.** `test_failed_overwrite_of_a_replaced_file_changes_nothing` in tests/kernel/test_smb_client_defects.py.
