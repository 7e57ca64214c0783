# Two open files can have one ID in Computer Management

**Found by** a review (a model) of the manual and the journal.

**Symptom.** Computer Management cannot close two files with the same 32-bit ID, as occur among 120,000 handles.

**Cause.** The ID is a hash of the handle, so that any node can resolve it without state.

**Open.** Not attempted.

**Expected failure.** `test_listed_file_ids_are_distinct`.
