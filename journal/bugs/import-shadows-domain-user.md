# An imported principal name defeated `user disable`

**Found by** an independent tester (a model) of access control: the row `anna@corp.test` added a local user, which `user disable anna@corp.test` then disabled.

**Cause.** Imports asked no controller, and a local name has precedence.

**Fix.** A row without a password is resolved like a name in any other command. `user disable` refuses a name that a local and a domain account share.

**Tests.** `test_import_takes_a_principal_name` and `test_disable_refuses_the_name_of_two_accounts` in `tests/integration/domain/test_domain.py`.
