# A waiter's timeout waited for the holder's silent node

**Found.** By an independent tester (a model) of the lock state. A waiter at an unchanged master got no answer at its
timeout.

**Cause.** A refusal waits until the blocker's origin confirms the grant, unless an earlier message has. One old waiter
of that origin kept all its later grants unconfirmed.

**Fix.** A timeout needs no confirmation by an absent node. Even if that never got the grant, its request was ahead of
the waiter.

**Failed attempts.** Answering with the retryable error: the client repeats the request without a timeout, and that
waits for the confirmation.

**Test.** `test_waiter_times_out_while_the_holders_node_is_silent`.
