# A drained node that served handed nothing over in its stop

**Found by** an independent tester (a model) of the operator's tools. With no enabled member, the restart of one of two drained nodes lost its sessions and locks.

**Cause.** A drained node keeps that mode through a stop, so that it outlasts the restart. The view thus still let it serve, and it exited like the last node.

**Fix.** It states in the view that clients cannot reach it, as a node without a link does. That ranks it behind the other drained nodes, and ends with its incarnation.
`godwit node restart` also accepts the state `draining`, which such a node has after its return.

**Cost.** One more view in such a stop.

**Open.** That view has no reserved file, so on a full volume without a reserve, the stop takes 30 s and still loses the sessions
(`test_stop_of_a_drained_node_keeps_locks_without_a_reserve`). No fix was tried.

**Test.** `test_drained_node_that_serves_hands_over_to_another_in_a_stop`.
