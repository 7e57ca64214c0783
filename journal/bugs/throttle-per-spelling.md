# Each spelling of a name had its own throttle

**Found by** an independent tester (a model) of permissions: names such as `GODWIT\erik@godwit` each got their own attempts at one password.

**Cause and fix.** The throttle removed one local domain, and the lookup two. The lookup now removes one.

**Test.** `test_name_with_two_domains_does_not_escape_the_throttle` in `tests/integration/permissions/test_private_files.py`.
