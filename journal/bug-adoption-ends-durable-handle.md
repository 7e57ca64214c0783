# An adoption ended the durable handles of a crashed node

**Found by** an independent tester (a model) of volumes.

**Symptom.** A node was killed, and `share set --adopt-directory --file-system-id` changed the ID before the node's client had reconnected its durable
handle. The reconnection got `OBJECT_NAME_NOT_FOUND`, so the client would lose its cached writes.

**Cause.** The nodes reported only the IDs of their share roots. A handle that is restored from a backup is a placeholder, which has no root.

**Open.** The nodes must also report the IDs of their placeholders.

**Test.** `test_change_of_the_id_keeps_durable_handle_of_a_crashed_node` is an expected failure.
