# `mkdir -p` and `put -r` accepted a deleted directory

**Found by** an independent tester (a model) of the clients and commands. They exited with 0, and the
directory vanished when another client closed it.

**Cause.** A stat shows a delete-pending name too.

**Fix.** They open an existing directory, which fails with `DELETE_PENDING`.

**Cost.** Two more requests for each existing directory.

**Tests.** `test_deleted_directory_is_not_accepted` in `tests/integration/cli/test_file_failures.py`.
