# An acknowledged deletion was undone when the last open's grant was lost

**Found by** an independent tester (a model) with `tests/promises/check_promises.py --seed 91343 --duration 420`, as `deleted_file_opened`. During a partial
partition a delete-on-close handle was closed, opens got `DELETE_PENDING`, and after the eviction the file opened again. 45 directed episodes did not repeat it.

**Cause.** The partition's first direction was cut between another node's open and its answer. The record had that open, so the deleter's close was not the last,
and the deleter removed its claim. The opener's node stored the link state, but reports one only with a granted open. The new master thus found the deletion in no
claim, and granted the repeated open. The deletion's intent remained, so the next death of any node deleted the file with what had been saved since.
An independent tester (a model) of recorded histories showed that loss with a link failure of 0.5 s and a pause of 1 s. Its script passes now.

**Fix.** The result of a close names an open that keeps the delete-pending link. The closed handle's claim remains until that open's origin has its grant, which is
verified like the cause of a refusal. If the buckets change first, the close is repeated, and can get the duty to unlink.

**Rejected.** Delaying the acknowledgement of the link notice: a replacing open can be granted after it, and the deleter would wait for another node's failed link.

**Cost.** One query in the background if the other open is very recent. The close does not wait for it.

**Tests.** `test_deletion_survives_the_loss_of_the_last_opens_grant`, which failed in 4 of 4 runs before; `UnansweredOpenTest`; `tests/model/deletion.pml`.
