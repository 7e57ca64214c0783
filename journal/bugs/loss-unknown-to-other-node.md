# A short link failure hid a loss from another node

- **Found by:** an independent tester (a model) who checked recorded histories.
- **Symptom:** While packets between two nodes were dropped for 2 s, one node reported a loss, and the other then
  flushed that file and renamed it over a document.
- **Cause:** The announcement of a loss waited 1 s for the other nodes.
- **Fix:** It waits until each node has answered or has no lease.
- **Cost:** The error of a lost write waits for a silent node's eviction.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_loss_is_reported_only_when_every_node_knows_it`.
