# A recovery lasted until an unrelated node was fenced

**Found by** an independent tester (a model) of large clusters. A dead node's clients got no answer to their resumes, and no reset session expired, so its locks
remained.

**Cause.** A view between a node's silence and its eviction starts a recovery, which ended only once no node was absent or unfenced. Both of those wait for its end.

**Fix.** It also ends once the evicted nodes' leases have ended. A session that has moved to one of them is lost by then.

**Cost.** None.

**Test.** `test_client_of_a_dead_node_is_answered_while_another_node_is_unfenced`.
