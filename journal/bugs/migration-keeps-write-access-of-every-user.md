# `migrate apply` let the users of a `read list` write to an existing share

**Found by** an independent comparison of the fixes of access with 0.4.0.

**Cause.** [The fix for repetitions](migration-ignores-forced-identities.md) took the share's earlier entry `*` for the administrator's decision, and reported nothing.

**Fix.** That entry is never a decision.

**Cost.** To let everybody write, remove `read list` before a repetition.

**Tests.** `test_read_list_takes_the_write_access_of_every_user_from_an_existing_share`.
