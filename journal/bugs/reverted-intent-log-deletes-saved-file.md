# A reverted intent log deleted a file that had been saved since

**Found by** an independent test of the operator's tools. The cluster directory was copied while a deletion was pending. The client cancelled it and saved the file, all nodes crashed, and the copy was restored. No view or transaction was missing, so no node noticed.

**Cause.** Only the intent log knew of the cancellation.

**Fix.** A cancellation stores the deletion's version in an attribute of the file. A node reads it before it repeats a deletion from before its own admission. That also covers one intent log that is replaced from a backup.

**Rejected.** A position of each log in its writer's replica does not help, because another node can replay the log before that writer has started. In every replica it would need a local write per heartbeat. A transaction per cancellation would wait for silent nodes.

**What remains.** The attribute has the file's latest cancellation only, and is omitted if the storage refuses it. A node that lacks the share's mount at that moment cannot read it.

**Cost.** One attribute and one sync per cancellation; two storage calls per deletion that a new member repeats.

**Test.** `test_reverted_intent_log_repeats_no_cancelled_deletion`.
