# A planned stop delayed its own release by 3.5 s after a `godwit lock`

**Found by** an independent tester (a model) of maintenance. Locks of free ranges timed out as undecided, and [reconnections failed](adoption-refused-beside-bound.md).

**Cause.** The stopping node kept its marker although the sessions that relied on its lease had moved, and their destinations had markers of their own.

**Fix.** A stop that leaves no session removes the marker.

**Cost.** One more call to the storage in such a stop.

**Test.** `test_stopped_node_does_not_await_the_lease_of_a_moved_command`.
