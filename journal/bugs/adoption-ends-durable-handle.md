# An adoption ended the durable handles of a crashed node

**Found by** an independent tester (a model) of volumes.

**Symptom.** A node was killed, and `share set --adopt-directory --file-system-id` changed the ID before the node's client had reconnected its durable
handle. The reconnection got `OBJECT_NAME_NOT_FOUND`, so the client would lose its cached writes.

**Cause.** The nodes reported only the IDs of their share roots. A handle that is restored from a backup is a placeholder, which has no root.

**Fix.** Each node also reports the file system IDs of its placeholders. An adoption with `--file-system-id` fails while the served share's ID is among them.
A placeholder has no device, so the other adoptions ignore it: they repair a share that has moved, and must not wait for another device's handles.

**Cost.** That command fails until the handles have reconnected or expired. Each query scans the node's leased files, and its answer has one more field.

**Test.** `test_change_of_the_id_keeps_durable_handle_of_a_crashed_node` failed before.
