# A colleague's save took the document's ownership

**Found by** an independent test of access control (a model): a user with `modify` saved by a rename, and then locked the owner out.

**Cause.** Equal entries ended `PlanReplacement` unless a third user would have owned the file.

**Fix.** Another owner is a difference too, if the user could have overwritten the document.

**Cost.** Such a save now writes and syncs the permissions, as one of a document with its own entries always has. The owner's own save does not.

**Test.** `test_save_by_a_colleague_keeps_the_owner`.
