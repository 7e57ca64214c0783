# A reverted intent log deleted a file that had been saved since

**Found by** an independent test of the operator's tools. The cluster directory was copied while a deletion was pending. The client cancelled it and saved the file, all nodes crashed, and the copy was restored. No view or transaction was missing, so no node noticed.

**Cause.** Only the intent log knew of the cancellation.

**Fix.** A cancellation stores the deletion's version in an attribute of the file. A node reads it before it repeats a deletion from before its own admission. That also covers one intent log that is replaced from a backup.

At first it had one cancellation per file. An independent test of this fix cancelled the deletion of a stream or of another link afterwards, and lost the file again.

**Rejected.** A position of each log in its writer's replica does not help, because another node can replay the log before that writer has started. In every replica it would need a local write per heartbeat. A transaction per cancellation would wait for silent nodes.

**What remains.** The attribute has the latest cancellations of 8 links or streams, of which two simultaneous ones can displace each other, and is omitted if the storage refuses it. A node that lacks the share's mount at that moment cannot read it.

**Cost.** One attribute, read and written, and one sync per cancellation; two storage calls per deletion that a new member repeats.

**Tests.** `test_reverted_intent_log_repeats_no_cancelled_deletion`, `test_cancellation_for_another_name_keeps_the_earlier_one`.
