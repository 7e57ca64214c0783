# A recovery lasted until an unrelated node was fenced

**Found by** an independent tester (a model) of large clusters. A dead node's clients got no answer to their resumes, and no reset session expired, so its locks
remained.

**Cause.** A view between a node's silence and its eviction starts a recovery, which ended only once no node was absent or unfenced. Both of those wait for its end.

**Fix.** It also ends once the evicted nodes' leases have ended. A session that has moved to one of them is lost by then.

**Cost.** None.

**Test.** `test_client_of_a_dead_node_is_answered_while_another_node_is_unfenced`.

## After the other members had restarted

**Found by** an independent tester (a model) of planned moves. The dead node's clients again waited until their timeout.

**Cause.** A node that has joined beside a silent one lacks its announcement of moved sessions, and redirected every unknown session there until the fence.

**Fix.** In each view, the members that have an evicted node's announcement relay it. If none of them is left, any session may still be there, and its resume waits.

**Failed attempt.** Ending the redirects with that node's lease: a session that had moved there was reported lost before the node's death (simulator seed 48101727).

**Cost.** One message between each two members per view and evicted node.

**Test.** `test_client_of_a_dead_node_is_answered_by_nodes_that_joined_beside_the_silent_one`.

**Still open** after all other nodes have crashed (`test_client_is_answered_after_all_other_nodes_have_crashed_beside_the_silent_one`). Two further designs were examined, and neither was built:

| Design | Why not |
|---|---|
| The eviction's view lists the node's moved sessions | Only the source may know of a move that was just yielded, and it can crash before it tells the proposer |
| The lease file states whether the node has such sessions. An import already waits for a renewal | It changes that file's format and needs a new field in views, and the resume still waits if the node has any |
