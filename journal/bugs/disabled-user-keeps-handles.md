# A disabled user went on writing

**Found by** an independent tester (a model) of permissions: a session with a `hot-files` query in progress saved writes for 10.7 s after `user disable`.

**Cause.** The session ends only after the answers to its administration requests, because such a request can itself remove its user. It kept its handles meanwhile.

**Fix.** Its handles are closed at once. New opens were already refused.

**Test.** `test_disabled_user_cannot_write_during_its_own_query` in `tests/integration/test_revocations.py`.
