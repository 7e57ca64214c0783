# A failed `put` left its temporary file

**Found by** an independent tester (a model) of the fixes to the clients. One EIO directly after the creation
left a `.godwit-*`.

**Cause.** The open failed before the file was delete-pending, and `put` removed the name only after later
failures.

**Fix.** It removes the name after a failed open too.

**Tests.** `test_failed_open_of_put_leaves_no_temporary_file` in `tests/integration/cli/test_file_failures.py`.
