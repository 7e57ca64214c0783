# `doctor` reports problems that do not exist

**Found by** an independent test (a model) of an administrator's first use.

**Symptom.** `doctor` reports a blocked volume as silent nodes too, and forgets fence tests when the cluster secret is replaced.

**Cause.** It counts a node whose volume probe takes 20 s as silent. A fence test is stored as a digest with the secret as its
key, which `user reseal` does not renew.

**Fix.** The request for the clock needs no storage, and now comes last. A node that answers it, but has missed the timeout of a check of
its volumes, has a problem of the storage and is not silent. A fence test is valid with a digest under either line of the secret file, and
`user reseal` stores it under the first.

**Cost.** One commit for each tested node at a reseal.

**Tests.** `test_blocked_volume_is_no_silent_node`, `test_fence_tests_outlast_a_new_secret`.
