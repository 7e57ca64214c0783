# The list of quotas omits a renamed directory

**Found by** a review (a model) of the manual and the journal.

**Symptom.** `quota list` omits a renamed directory until its next `quota set`.

**Cause.** The list has each path as of its last `quota set`. The quota itself holds.

**Open.** Not attempted.

**Expected failure.** `test_list_shows_the_quota_of_a_renamed_directory`.
