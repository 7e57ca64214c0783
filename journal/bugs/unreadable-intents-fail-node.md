# A node that could not read the intents failed every request by path

**Found by** a review (by a model) of the fixes of names. It was the cost of [an earlier fix](save-passes-name-recovery.md).

**Cause.** Such a node cannot know which names a recovery will still change, so it must not let a save pass.

**Fix.** After a failed read it asks the other members, which read the storage for it. They also confirm that the directory exists, because a fenced mount can report every file as absent.

**Limit.** While no node can read the intents, requests by path still fail. Passing them lost saves, and a stat or listing could miss a document whose replacement was interrupted.
Removals are not delegated: one that arrives late could remove a newer intent.

**Test.** `NodeThatCannotReadTheIntentsServesRecoveredNames`.
