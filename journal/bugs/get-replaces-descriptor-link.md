# `get PATH /dev/fd/1` replaced a redirected log

**Found by** an independent tester (a model) of the fixes to the clients. So did `/proc/self/fd/1` and
`/dev/stderr`.

**Cause.** The earlier fix compared the destination with one spelling.

**Fix.** `get` follows the links. One that leads to an inherited descriptor writes to that, and one to another
process's appends.

**Tests.** `test_get_appends_to_redirected_descriptor` in `tests/integration/cli/test_file_failures.py`.
