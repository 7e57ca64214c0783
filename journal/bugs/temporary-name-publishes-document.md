# A save with a backup published a private document named `~NAME` or `NAME.tmp`

**Found by** an independent tester (a model) of desktop use, by reading.

**Cause.** A node remembered nothing of such a removed name, to save the cost of storing creation times.

**Fix.** It remembers the permissions, and the next file with that name gets the intersection.

**Cost.** One entry in memory for 15 s for each removed temporary name.

**Test.** `test_save_with_a_backup_keeps_a_document_with_a_temporary_name_private`.

**Regression.** A user could then not delete a file whose predecessor had no stored descriptor, because the intersection lacked `delete`. The user now
keeps that right (`test_user_can_delete_a_file_that_took_the_name_of_one_without_a_descriptor`). A reviewer (a model) found it with the benchmark's test.

A tester (a model) found two more. A name through which files only pass gave one file's restriction to the next, and a colleague's save of `~plan` locked its owner out.
A temporary name that a file got by a plain rename is now not remembered, and any other is treated like every document's
(`test_temporary_name_passes_no_restriction_to_another_file`, `test_save_that_keeps_a_backup_leaves_a_colleague_its_access`).
