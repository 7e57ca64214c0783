# A restored share of 0.1.0 had no volume ID

**Found by:** an independent tester (a model) that followed up other testers' leads.

**Symptom:** After `db restore --with-identities` of a backup of 0.1.0 and an unmount, a save went to the host's disk.

**Cause:** Shares without a volume ID got one only when a node started.

**Fix:** Every change of the shares starts the registration of those that lack one, which stores the ID.

**Test:** `test_a_restored_share_of_release_0_1_0_gets_a_volume_id` in tests/storage/test_stored_volumes.py.
