# `migrate apply` ignored three restrictions, and undid its own advice

**Found by** an independent comparison with smbd. With `guest only`, or ACLs in another attribute, Godwit admitted a user whom Samba refused. A repetition also took back the `share access` that the first run had asked for, and never stopped exiting with 9.

**Cause.** Those keys were not listed as restrictions. The plan never looked at the cluster's lists.

**Fix.** A share with `guest only`, `force user` or another `acl_xattr:security_acl_name` needs action. A name that the administrator has put on the write list stays there.

**Cost.** Such shares need `--ignore PARAMETER`.

**Tests.** `test_share_whose_users_would_gain_rights_needs_action`, `test_repetition_keeps_the_write_access_that_it_has_asked_for`.
