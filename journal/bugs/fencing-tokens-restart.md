# Fencing tokens restart in a recreated cluster directory

**Found by** a review (a model) of the manual and the journal.

**Symptom.** Fencing tokens restart at 1 in a recreated cluster directory.

**Cause.** A token starts with the view's generation, and `--create-cluster` starts that at 1.

**Fix.** `--create-cluster` continues the new log at least 2^32 entries beyond its host's replica, as a recovery from a rollback does. A host
without a replica cannot tell a lost cluster from a new one, so the manual has the command run on a former member. A first generation
from the clock would cover that host too, but would make a token depend on a clock that can be wrong.

**Cost.** The generations of such a cluster have eleven digits.

**Test.** `test_token_increases_after_the_cluster_directory_is_recreated`.
