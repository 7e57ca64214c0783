# `get -r` kept copied files open

**Found by** an independent tester (a model) who followed up other testers' leads. Every copied file refused
writers until the command ended.

**Cause.** No handle was closed.

**Fix.** Each is closed after its copy.

**Cost.** One more round trip per file.

**Tests.** `test_recursive_get_closes_each_file` in `tests/integration/cli/test_file_failures.py`.
