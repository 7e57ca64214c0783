# A Linux program is not told of its lost lock

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** A Linux mount is disconnected for 5 s by a crash, or for 14 s because its Kerberos tickets have ended. Another client
gets its lock, and the program is told only if that still has it at the reconnection.

**Cause.** Linux drops its connection at a ticket's end, and locks again silently after a reconnection. Nothing records that
another client has held the range meanwhile.

**Open.** The descriptor now fails if the lock is still taken. A lock that was taken and released goes unnoticed.

**Expected failures.** `test_lost_lock_is_reported_after_another_holder`, `test_lock_outlasts_the_last_ticket`.
