# `alice@godwit` became a second account

**Found by** an independent tester (a model) of the operator's tools: after `user disable alice`, the logon as `alice@godwit` succeeded.

**Cause.** Lookups removed the local domain, and the registration did not.

**Fix.** The registration removes it too. An account that an earlier release stored with the domain keeps its name and its precedence, and no new one
can take its short name.

**Test.** `test_qualified_name_is_the_same_account` in `tests/integration/test_revocations.py`.
