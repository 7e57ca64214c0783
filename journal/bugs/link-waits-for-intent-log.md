# A hard link to a deleted name hung while the intent log could not be written

**Found by** an earlier test of deletions, which was an expected failure.

**Cause.** The deleted link keeps its name until its end is stored, and the new link repeated its open without a limit.

**Fix.** Such an attempt, or the replay for which it waits, fails with the log's error if this node's log is failing too. It still waits if only the deleter's log fails.

**Test.** `LinkToADeletedNameIsAnsweredWithoutAnIntentLog` and `LinkToANameWhoseDeletionCannotEndIsAnswered`.
