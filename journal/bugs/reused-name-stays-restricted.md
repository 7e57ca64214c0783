# One private file restricted every later file of a reused name

**Found by** an independent tester (a model) of permissions. A shared document even became private when it was saved through the staging name of a private one.

**Cause.** A file that is created after a rename gets the renamed file's restriction, and each later rename or deletion passed that on.

**Fix.** Three limits on that rule:

- A deletion keeps the effect of a rename only within 15 s of that rename.
- A rename that drops a staging suffix, such as `.part`, passes nothing on.
- A read-only mode does not restrict the new file's owner.

**Undone.** A further independent tester (a model) showed that two more limits widened access to documents. With an end for inherited restrictions, the third quick save published a document
that had been moved from a private directory. With write bits for every reader, one save made a 0640 document writable for its group. Their two tests now require the narrower access, and failed before that change.

**Test.** `tests/integration/permissions/test_reused_names.py`.

**Open.** A log rotation sends the same requests as an editor with numbered backups. So a restriction follows the name until somebody sets the entries of its current file
(`test_chosen_restriction_ends_for_a_job_that_renames_its_file`).
Ending it after 15 s was rejected, since that publishes a document that is saved every 10 s.

**Cost.** A private document that itself has a staging suffix is published by a save that drops the suffix for no backup name (`test_document_with_a_staging_suffix_stays_private`).

**Superseded** by [one rule](../save-permissions.md), which also ends what is called open here.
