# An old ticket took a name back from its new holder

**Found by** an independent tester (a model) of access control: after a rename and a reuse of `anna` in the domain, `user remove` removed the former holder.

**Cause.** A logon registered the name in its ticket.

**Fix.** If another user has that name, the node asks a controller for the present one.

**Test.** `test_old_ticket_does_not_take_a_reused_name` in `tests/integration/domain/test_domain.py`.
