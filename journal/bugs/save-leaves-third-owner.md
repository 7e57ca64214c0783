# A draft's submitter became the owner of a private document

**Found by** an independent tester (a model) of permissions and the operator's tools: a user renamed a colleague's draft, which had the same
entries, over her document. He then granted himself access to her later versions.

**Cause.** Owners were [compared](save-keeps-source-owner.md) only if the entries needed narrowing.

**Fix.** A save never leaves an owner who is neither the user nor the document's.

**Test.** `test_submitter_of_a_draft_with_the_same_entries_does_not_get_the_document`.
