# A save that keeps a backup published a private document

**Found by** an independent tester (a model) of permissions and the operator's tools: renaming `plan` to `plan.bak` and a new file to `plan`
left the directory's entries on the document.

**Cause.** Only a rename that replaces a file carried permissions over.

**Fix.** The node remembers the permissions of a removed name with its creation time, for 15 s. The same user's rename to that name gives the new file [what both allow](renumbering-moves-permissions.md).

**Cost.** Such a save writes and syncs a descriptor. A file that is created under the removed name inherits from its directory, as in
Windows.

**Test.** `test_save_that_deletes_the_document_first_keeps_it_private`,
`test_save_that_keeps_a_backup_keeps_the_document_private` and `test_name_of_a_renamed_public_file_publishes_no_other`.
