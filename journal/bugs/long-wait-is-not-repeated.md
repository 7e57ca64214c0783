# The C++ client did not repeat a request after a long wait

**Found by** an independent tester (a model) of maintenance.

**Symptom.** `godwit mv` or `rm` had waited for a lease break for longer than `--timeout`. When its node was drained, it exited with 7.

**Cause.** `retry_timeout` counted from the call's start, so it had expired at the first retryable answer.

**Fix.** It counts from that answer, as in the Python client.

**Test.** `test_command_repeats_a_request_that_has_waited_beyond_its_timeout` in tests/integration/test_waiting_opens.py.
