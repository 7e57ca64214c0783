# A forced close during a move answered "not found"

**Found by:** the fault scenario `replacing-drain`, and a model that repeated it on the real programs.

**Symptom:** A forced close during `node drain` closed the handle, but answered `OBJECT_NAME_NOT_FOUND`. It, `who` and
`session list` could also miss a moving session.

**Cause:** Both nodes of a move had the session. The source's "it has left" came first and became `RETRY`, although
the destination had closed the handle, so the repetition found nothing. And if the destination answered before the
move and the source after it, neither had the session.

**Fix:** A node that has closed the target decides the answer. Each answer has the node's count of completed
transfers, and a query that finds nothing final is repeated until no count has changed since before it was sent. The
history checker no longer excuses the first "not found".

**Cost:** The first query after a move takes two rounds. While sessions move without a pause, a query can get `RETRY`,
which clients repeat.

**Test:** tests/integration/administration/test_forced_close.py stops the source in the middle of a move. The missed
session has no test that forces its order; only `replacing-drain` covers it.
