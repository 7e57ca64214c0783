# A node that had started alone still adopted new mounts

**Found by:** an independent tester (a model) that followed up other testers' leads.

**Symptom:** After `cluster add-node`, a volume that only the first host mounted on a share's directory was adopted
for the whole cluster.

**Cause:** Whether the node is the only one was fixed at its start.

**Fix:** Adding a node clears that flag.

**Test:** `test_a_node_that_gets_a_peer_adopts_no_mount` in tests/storage/test_file_system_ids.py.
