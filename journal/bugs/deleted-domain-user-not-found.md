# A user whom the domain had deleted could not be disabled by its SID

**Found by** an independent tester (a model) of upgrades, backups and permissions. Its ticket still logged on.

**Cause.** Only a controller's answer translated a SID or a DNS domain into the record's name.

**Fix.** Without an account from the controller, and for `user remove`, the stored records translate it.

**Test.** `test_user_that_the_domain_has_deleted_is_found_by_sid`.
