# A reader after a crash made a Linux locker lose its cached writes

**Found by** an independent test (a model) of the fixes for Linux's client, before any release had the defect.

**Symptom.** All nodes crashed while a Linux program had a lock and cached writes. Another SMB client read the file before the reconnection. The file was unchanged, but
the cached writes were lost in 5 of 6 cases with 6.1 and 6.12. While nodes of 0.4.0 were members, the same reader also made those refuse a writer without locks.

**Cause.** The reader's write caching counts as a lock, so [the repeated lock fails its handle's writes](linux-lock-lost-unnoticed.md). The client sends that lock and
its old pages concurrently. Release 0.4.0 takes the flag in the owner's entry for another grant.

**Fix.** Writes pass until the client has acknowledged the replacement's break, which follows its old pages. Another client's change still refuses them. Reads and
flushes fail from the start. The flag and the change period are stored only from cluster version 5 on.

**Cost.** A program's new write within that round trip succeeds too. Until `finalize-upgrade`, an owner is not told of another client's lock.

**Tests.** `test_lost_lock_is_reported_after_another_holder`, and `test_locker_keeps_its_writes_and_locks_after_a_caching_reader` in tests/kernel.
