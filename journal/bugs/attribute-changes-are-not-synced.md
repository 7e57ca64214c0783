# A change of attributes is not synced

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A power loss of the storage undoes a recent change of times or attributes.

**Cause.** Only a handle that has created, truncated or written its file syncs it at its close.

**Open.** Not attempted. It would cost a sync for each file of `cp -p`.

**Expected failure.** `test_close_syncs_a_change_of_attributes`.
