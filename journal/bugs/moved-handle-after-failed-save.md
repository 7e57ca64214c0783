# A moved or restored handle could delete a document after a failed save

**Found by** an independent tester (a model) of the fixes of renames and deletions.

**Cause.** The mark that [keeps such a handle from deleting its file](cleanup-after-failed-save.md) was in neither the state of a move nor a durable
handle's backup.

**Fix.** A move carries it, and a handle that has it is not restored after its node's death.

**Tests.** The first two in `tests/integration/smb/test_failed_saves.py`.
