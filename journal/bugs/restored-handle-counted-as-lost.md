# A restored handle was counted as lost

**Found by** an independent tester (a model). It came from [another fix](join-during-restoration-loses-handle.md), and was in no release.

**Symptom.** A crashed node's handles were all restored, and it rejoined within 5 s. `durable.lost.timeout` and `durable.lost.conflict` then rose by up to a quarter of those handles.

**Cause.** The join moves the consumed guards to the new master, for a repetition. There each one expires, or conflicts with its own handle, and that counted as a loss.

**Fix.** Those guards are not counted. A failed repetition still counts as `durable.not_restored`.

**Test.** `RestorationTest.RestoredHandleIsNotCountedAsLostAfterAJoin`.
