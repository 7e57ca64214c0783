# A colleague's save locked the owner out

**Found by** an independent tester (a model) of permissions and the operator's tools: under an entry for `OWNER RIGHTS`, a manager's save
took all access from the document's owner.

**Cause.** Equal entries counted as equal access, so the owner was not carried over.

**Fix.** With such an entry, or a POSIX ACL, different owners are a difference.

**Test.** `test_colleagues_save_leaves_the_owner_its_rights`.
