# The audit log misstated deletions, gaps and forced closes

**Found by** independent tests of access, of administration and of known issues.

| It showed | Cause | Fix |
|---|---|---|
| `cancel_delete` for a file that its handle then deleted on close | The request was recorded, although it revokes nothing | It has no event, and a rename of that handle records the deletion of the new name |
| No gap after an interrupted `--recover-from-rollback` | The gap followed the recovery's last step | It precedes that step |
| A gap in every query after `node remove` or `node ban` | A segment without an end lasts until its node's next one | The recovery master adds an ended segment for that node |
| A session's ID in decimal | The request was printed as it is encoded | It has the form that the commands show |

The manual's hook against ransomware also named no cluster, and so disabled nobody. It has `--config` now.

A removed or banned node exits at once, so that it needs no fence. Its last second therefore still is a gap.

**Cost.** None.

**Test.** `tests/integration/test_audit_subjects.py`.
