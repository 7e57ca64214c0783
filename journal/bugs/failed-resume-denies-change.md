# A resume without a Kerberos ticket denied a change that may have been applied

**Found by** an independent tester (a model) of the clients and commands, in the code.

**Cause.** The C++ client gave the resume's `kLogonFailure` to the requests that it had already sent, so `godwit` exited with 5.

**Fix.** Those that are not safe to repeat get `kSessionLost` with the same message, as in Python.

**Test.** `test_sent_change_has_an_unknown_outcome_without_a_new_ticket` in `tests/integration/domain/test_domain.py`.
