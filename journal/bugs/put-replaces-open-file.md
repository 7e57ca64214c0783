# `put` replaced a file that was opened during the upload

**Found by** an independent tester (a model) of the clients and commands. The other client's later write,
flush and close succeeded, and its data was in no file.

**Cause.** `put` checked only before the upload, and a rename replaces a target whose handles share delete
access.

**Fix.** `RenameRequest.publish` opens the target with no sharing, so the check and the replacement are one
step. Holding the target open in the client was rejected: another rename could replace it meanwhile.

**Tests.** `test_put_refuses_file_that_is_opened_during_the_upload` in
`tests/integration/cli/test_file_failures.py`.
