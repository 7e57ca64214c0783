# A handle whose close was not answered was restored after a conflict

**Found by** a recorded history with several faults, once in 160,000 operations. A directed test restored 13 of 20 handles, also in 0.4.0.

**How it showed.** A node hung just after it had executed a close. Another client opened the file for writing, and closed it. After the node's
death, the first client reconnected its deny-write handle, and repeated the close. The two handles were never open together.

**Cause.** The removal of a closed durable handle's backup waited up to 20 ms for the next message, and the guard starts only at the death.

**Fix.** The removal is sent before the record's close. The first backup is normally on the record's master, so both take the same ordered link.

**Cost.** Removals no longer share a message. No close waits longer.

**Test.** `UnansweredCloseTest.HandleIsNotRestoredAfterAConflict`.

**Open.** If the closing node has the record itself, or a delegation, the close does not pass the backup's node. A failed link to that node, a lost
answer and a crash then still restore the handle. Awaiting the removal would add up to three round trips to the close of a private file,
for a handle that its client has already given up. Delaying only the next conflicting grant would have to cover opens, locks and writes, on
the closing node and, where that is the master, for others too. Neither was built.

**Expected failure.** `UnansweredCloseTest.HandleIsNotRestoredAfterAConflictBesideAFailedLink`.
