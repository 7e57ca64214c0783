# A second move failed a waiting request

**Found by** an independent tester (a model) of the clients and commands: `godwit rm` waited for a lease break during a drain, and exited with 7 at the `node enable` 21 s later.

**Cause.** In both clients, the timeout of retries [counted from the first retryable answer](long-wait-is-not-repeated.md).

**Fix.** It starts again when the session has changed its node.

**Tests.** `test_command_repeats_a_request_after_each_move` and `test_retry_timeout_starts_again_after_a_move`.
