# A sole Linux writer's own change refused its lost handle

**Found by** an independent test (a model) of the fixes for Linux's client, before any release had the defect.

**Symptom.** After a crash or restart, the only writer of a file lost its descriptor and cached writes. It had reopened the file within 1 s of a write, or set its time through an
older handle. A failed write or a new allocation size had the same effect if the file's mode or name changed later.

**Cause.** The [change period](cached-write-replaces-direct-change.md) belongs to the lease, but it outlasted the entry that a close had removed, and handles that are
older than the entry ignored it. A request without new data started a period that did not contain the modification time.

**Fix.** An open that updates the entry ends the period, and every handle of the lease follows the period. A change that fails, has no effect or completes late stores
the file's modification time.

**Cost.** The attribute lock and three calls for each such change under write caching.

**Tests.** `test_write_after_a_reopen_is_not_taken_for_a_direct_change`, `test_request_without_new_data_is_not_taken_for_a_direct_change`.
