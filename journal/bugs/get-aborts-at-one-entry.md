# `get -r` aborted at one entry

**Found by** an independent tester (a model) of the clients and commands. A name that was too long locally, or
a loop of symbolic links, ended it with exit code 1.

**Cause.** Functions of `std::filesystem` threw in a coroutine.

**Fix.** The transfers use the overloads that return errors.

**Tests.** `test_recursive_get_continues_after_unusable_local_path` in
`tests/integration/cli/test_file_failures.py`.
