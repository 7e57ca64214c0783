# `Session.close` returned with locks held

**Found by** an independent tester (a model) of the clients and commands. In a network outage of 2 s it
returned after 1 s, and the lock stayed for 9 s more.

**Cause.** It stopped resuming after 1 s and suppressed the error.

**Fix.** With open handles it resumes for `timeout`, or for 3 s while every address refuses connections, and
then raises `SessionLost`.

**Cost.** Closing a session with handles after its whole cluster has stopped takes 3 s and raises.

**Tests.** `test_close_waits_for_the_release_through_an_outage` and
`test_close_raises_if_the_release_is_unconfirmed` in `tests/integration/protocol/test_python_outcomes.py`.
