# A repeated administration request undid a revocation

**Found by** an independent tester (a model) of other testers' leads. A node died after it had added a user to a group. Another administrator removed the
user, and the first client then repeated its request in a new session.

**Cause.** Five requests without a transaction ID were marked as idempotent: memberships, settings, imports, node modes and the domain join. A repetition is
harmless only if nothing has happened in between.

**Fix.** They are no longer repeated, like the other changes of users and shares. The client reports the lost session, which means an unknown outcome.

**Test.** `test_change_is_not_repeated_after_a_lost_session` in `tests/integration/test_revocations.py`.
