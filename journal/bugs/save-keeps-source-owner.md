# A save gave a private document to the owner of its source

**Found by** an independent tester (a model) of the fixes of saves: a user renamed a colleague's 0640 draft over her 0600 document, and only the
colleague could read the result.

**Cause.** The [intersection of both files' permissions](save-with-linked-source.md) ignored their owners.

**Fix.** If the owners differ, the user who saves becomes the owner. The target's owner would be the friendlier choice, but it could then read a
private file that was renamed over its old backup copy.

**Cost.** The same tester showed that an account loses access if one file names it and the other admits it through a group. A node does not know
the groups of a user who is not logged on, so it takes the narrower access, and the manual says so.

**Test.** `test_owner_of_a_colleagues_draft_does_not_get_the_document`.
