# `get PATH /dev/stdout` replaced a redirected log

**Found by** an independent tester (a model) of the clients and commands. With `>> log`, the file lost its
earlier content.

**Cause.** `get` followed the link to the regular file, and replaced that like any other destination.

**Fix.** `/dev/stdout` means the same as `-`.

**Tests.** `test_get_appends_to_redirected_standard_output` in `tests/integration/cli/test_file_failures.py`.
