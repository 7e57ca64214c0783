# Two kinds of request wait for a failing fence

**Found by** an independent test (a model) of failovers.

**Symptom.** While a fence fails, a non-blocking lock on that node's range, and any open with an application instance ID, get no
answer.

**Cause.** Only a lock that may wait has a timer. An open with an instance ID asks every node for earlier handles.

**Open.** `godwit lock --nonblock` is fixed. Skipping a node whose lease has ended is unsafe while it has a handle of that
instance with a backup.

**Expected failures.** `test_nonblocking_lock_is_answered_during_a_failed_fence`,
`test_application_instance_does_not_wait_for_a_failed_fence`.
