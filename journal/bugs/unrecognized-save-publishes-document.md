# A save that the rule does not recognize publishes a document

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A private document inherits its directory's permissions if a save takes over 90 s, or recreates a public directory
above it.

**Cause.** [The rule](../save-permissions.md) links a removal to the same user's creation of that name within 90 s. A file whose
directory is renamed has lost no name.

**Open.** A wider rule restricts more files that merely reuse a name.

**Expected failures.** `test_slow_save_keeps_a_document_private`,
`test_save_after_a_rename_of_the_directory_keeps_a_document_private`.
