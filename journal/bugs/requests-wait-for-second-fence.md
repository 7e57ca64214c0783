# Requests wait for the fence of an unrelated node

**Found by** the scenario `isolation-staggered-failures`, and by reviews.

**Symptom.** After two failures, some requests, deletions and renames wait for both fences, also for unrelated files, and without
a limit if one fails.

**Cause.** No survivor knows a bound of what the second silent node may hold, so P1 needs its fence.

**Open.** [Three fixes](request-waits-for-two-failed-nodes.md) and [another](recovery-waits-for-unrelated-fence.md) narrowed it.
The rest needs replicated bounds.

**Expected failures.** `test_request_waits_for_only_the_first_of_two_failed_nodes`,
`test_deleted_name_waits_for_only_the_first_of_two_failed_nodes`, `DeadNodesDeletionAwaitsNoOtherNodesFence`,
`test_sole_survivor_grants_unrelated_locks`, `test_client_is_answered_after_all_other_nodes_have_crashed_beside_the_silent_one`.
