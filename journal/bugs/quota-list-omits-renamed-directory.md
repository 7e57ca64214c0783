# The list of quotas omits a renamed directory

**Found by** a review (a model) of the manual and the journal.

**Symptom.** `quota list` omits a renamed directory until its next `quota set`.

**Cause.** The list has each path as of its last `quota set`. The quota itself holds.

**Open.** No option was built. A deleted directory leaves the same stale path, so a search would walk the whole share after each such
deletion. Updating the list at a rename would read it for every directory and every enclosing share, and miss a crash between the two
steps. A stored file handle (`name_to_handle_at`) would give the present path where the storage supports that, and is the next to try.

**Expected failure.** `test_list_shows_the_quota_of_a_renamed_directory`.
