# A handle whose close was not answered can be restored after a conflict

**Open.** **Found by** a recorded history with several faults, once in 160,000 operations.

**How it showed.** A node hung just after it had executed a close. Another client opened the file for writing, and closed it. After the node's
death, the first client reconnected its deny-write handle, and repeated the close. The two handles were never open together.

**Cause.** The removal of a closed durable handle's backup waits up to 20 ms for the next message, and the guard starts only at the death.

**Fix to try.** Send the removal before the record's close. That costs a message, and a round trip if the backup is not on the record's master.

**Expected failure.** `test_closed_handle_is_not_restored_after_a_conflict`.
