# Fencing tokens restart in a recreated cluster directory

**Found by** a review (a model) of the manual and the journal.

**Symptom.** Fencing tokens restart at 1 in a recreated cluster directory.

**Cause.** A token starts with the view's generation, and `--create-cluster` starts that at 1.

**Open.** Not attempted.

**Expected failure.** `test_token_increases_after_the_cluster_directory_is_recreated`.
