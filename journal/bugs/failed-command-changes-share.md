# `put` and `mkdir` reported a full volume after their change

**Found by** an independent tester (a model) of the clients and commands, with injected storage errors.

**Cause.** `put` returned the status of the close that follows its rename. A new directory's creation returned the failure to store its creation time.

**Fix.** `put` ignores that status, since the data and the name are durable by then. After a rename with an unknown outcome it exits with 7.
A directory is created without a stored time. If requested attributes fail, the status is `UNEXPECTED_IO_ERROR`.

**Tests.** `test_put_reports_no_definite_failure_after_its_rename` and `test_mkdir_succeeds_without_room_for_its_creation_time` in `tests/integration/cli/test_file_failures.py`.
