# A colleague's save moved a denial for `OWNER RIGHTS` to that colleague

**Found by** an independent tester (a model) of permissions, with random entries. The previous owner gained read access, and the saving user lost it.

**Cause.** The intersection kept the entry as it was, but changed the owner.

**Fix.** It then names the previous owner in that denial.

**Test.** `test_denial_for_the_owner_does_not_move_to_the_saving_user`.
