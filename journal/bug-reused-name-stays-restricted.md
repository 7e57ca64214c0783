# One private file restricted every later file of a reused name

**Found by** an independent tester (a model) of permissions. A shared document even became private when it was saved through the staging name of a private one.

**Cause.** A file that is created after a rename gets the renamed file's restriction, and each later rename or deletion passed that on.

**Fix.** Four limits on that rule:

- A deletion keeps the effect of a rename only within 15 s of that rename.
- A rename that drops a staging suffix, such as `.part`, passes nothing on.
- A restriction that was only inherited stays marked so. It ends at the first rename of a recently written file that follows those 15 s.
- A mode's missing write bits restrict nothing.

**Test.** `tests/integration/permissions/test_reused_names.py`.

**Open.** A log rotation sends the same requests as an editor with numbered backups. So a restriction that a user has set follows the name until somebody sets the entries of its current file.
An inherited one does too, if the file is idle or the new name can be a backup's (`test_chosen_restriction_ends_for_a_job_that_renames_its_file`).
Ending it after 15 s was rejected, since that publishes a document that is saved every 10 s.

**Cost.** A private document that itself has a staging suffix is published by a save that drops the suffix for no backup name (`test_document_with_a_staging_suffix_stays_private`).
