# A transfer with an idle pipe did not resume its session

**Found by** an independent tester (a model) who followed up other testers' leads. `put -` and `get PATH -`
exited with 7 after one connection reset.

**Cause.** Reading or writing the pipe blocked the event loop.

**Fix.** Those calls run in another thread.

**Cost.** `put` from a pipe alternates between reading and sending 4 MiB, where it overlapped them. That was
not measured.

**Tests.** `test_transfers_resume_while_their_pipe_is_idle` in `tests/integration/cli/test_file_failures.py`.
