# A Linux program is not told of its lost lock

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** A Linux mount is disconnected for 5 s by a crash, or for 14 s because its Kerberos tickets have ended. Another client
gets its lock, and the program is told only if that still has it at the reconnection.

**Cause.** Linux drops its connection at a ticket's end, and locks again silently after a reconnection. Nothing records that
another client has held the range meanwhile.

**Fix.** A lock that Linux sends again counts as continuous only with proof: its lease is a cache owner of the file, and no other client has
requested a lock or got write caching since. Each of those sets a flag in the owners' entries, and a replacement with that flag gets no write
caching, so its client sends its locks. Without proof the lock is still granted, but reads and writes through that handle fail with `EIO` until it has
no lock. If the lock is taken, the handle is closed.

| Rejected option | Reason |
|---|---|
| Close every handle without proof | That releases the lock of a program that only holds it, such as `flock`, and so creates a second holder |
| Let another client's lock outdate the entry | A writer without locks would lose its cached writes to a reader |
| Add an entry at a Linux client's first lock | Handles that are open already do not know of it, so every lock would have to read the attribute |

**Cost.** The first lock of a handle whose file has cache owners takes the attribute lock and one call, and two more with a sync if it sets the flag. After a crash of
all nodes, a program gets `EIO` under its lock although nobody has had that, if it opened the file only for reading or beside another client.

**Open.** A program that uses no data of the locked file cannot be told: the client ignores the answer to its repeated lock, and a server has no other
message for a program. Nor can a node keep the lock of a client without a ticket: that has closed its connection, and equals a dead one, whose locks P3 releases.

**Tests.** `test_lost_lock_is_reported_after_another_holder`, `test_lost_lock_of_a_shared_file_fails_its_descriptor`, and
`test_only_writer_keeps_its_writes_and_locks` in tests/kernel.

**Expected failures.** `test_lock_outlasts_the_last_ticket`, and `test_lock_without_another_holder_stays_usable` for the cost.
