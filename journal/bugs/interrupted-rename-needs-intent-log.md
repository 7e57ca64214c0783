# A replay fails on a full cluster volume

**Found by** the independent check of 0.4.0.

**Symptom.** A node starts on a full cluster volume: the names of an [interrupted rename](../../docs/names.md#interrupted-changes)
give I/O errors until 128 KiB are free.

**Cause.** The replay needs an intent log, which the node cannot create.

**Open.** A spare log for each node, taken by a rename, is designed but not built.

**Expected failure.** `InterruptedRenameIsCompletedWithoutAnIntentLog`.
