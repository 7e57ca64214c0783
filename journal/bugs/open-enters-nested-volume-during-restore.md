# An open that entered a nested volume during a restore was granted twice

**Found by** an independent tester (a model) of [the marker of a change of a file system ID](client-connects-during-change-of-id.md). Earlier builds have it too.

**Symptom.** `db restore --with-identities` restored a backup that preceded a nested mount, while an open on that volume had one slow storage call. Two opens that share nothing then succeeded, and both locked one range.

**Cause.** The restore deleted the volume's record, so it was registered as a new one, without a marker. The open had resolved the old ID, and added its root after that registration's query. Verification accepts an ID without a record, as open files of a removed share require.

**Fix.** `NestedVolumes::EnterVolume` resolves the volume again after every connect, while it holds the root, and starts again if the ID differs. If the record still exists, any later registration finds that root. If it does not, this call registers the volume or reads the new ID.

**Cost.** One more read of the local records when a tree first enters a nested volume.

**Test.** `test_open_that_enters_a_nested_volume_during_a_restore_keeps_its_share_mode`, which failed before.
