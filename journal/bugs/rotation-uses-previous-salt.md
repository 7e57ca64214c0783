# A rotation of the account's password ended all Kerberos logons

**Found by** an independent test (a model) against the specifications.

**Cause.** The new keys were derived before the change, with the salt that the controller announced then. It computes the salt from
the account's name at each change, so that of a renamed account changed.

**Fix.** The keys that are stored are derived after the change, also by a repeated rotation.

**Cost.** One more request to the controller for each key type.

**Test.** `test_rotation_after_a_rename_of_the_account_uses_the_new_salt`.
