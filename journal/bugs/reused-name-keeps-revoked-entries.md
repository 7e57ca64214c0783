# A name that a job kept reusing perpetuated revoked entries

**Found by** an independent tester (a model) of permissions, for creations. A developer (a model) found the same for renames.

**Cause.** Each file took the remembered permissions of its predecessor, which `acl set --recursive` does not reach.

**Fix.** Permissions that were only inherited no longer apply once the directory passes others on.

**Cost.** None measured.

**Test.** `test_reused_name_keeps_no_revoked_entry`.
