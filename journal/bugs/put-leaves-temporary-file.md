# An interrupted `put` left its temporary file

**Found by** an independent tester (a model) of the clients and commands. Ctrl-C left a `.godwit-*` in 7 of 20
runs of `put -r`.

**Cause.** The file was not delete-pending after its creation and before its rename, which were separate
requests.

**Fix.** `OpenRequest.temporary` and `RenameRequest.publish` do both steps on the node, which completes them
when the session ends. Handling signals in the client would not cover SIGKILL. `get` now cleans up after more
signals, and blocks them while it creates its file.

**Tests.** `test_killed_put_leaves_no_temporary_file` and `test_signaled_get_leaves_no_file` in
`tests/integration/cli/test_file_failures.py`.

**It returned** when an ended session was made to start no further change: the original script left 2 files in 20 runs. A publication had cleared delete-pending, its rename was
cancelled, and so was the deletion that it then restored. That handle now deletes its file at the close. The test's `unlink` case failed without this.
