# `doctor` reports problems that do not exist

**Found by** an independent test (a model) of an administrator's first use.

**Symptom.** `doctor` reports a blocked volume as silent nodes too, and forgets fence tests when the cluster secret is replaced.

**Cause.** It counts a node whose volume probe takes 20 s as silent. A fence test is stored as a digest with the secret as its
key, which `user reseal` does not renew.

**Open.** Not attempted.

**Expected failures.** `test_doctor_blames_no_node_for_a_blocked_volume`, `test_fence_tests_outlast_a_new_secret`.
