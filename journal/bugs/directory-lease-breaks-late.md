# A directory's lease is broken late

**Found by** `check_continuity.py --failover`.

**Symptom.** A cached listing misses a change beside a failed link, for 4.5 s in tests, and for 1 s if it was made through a link
in another directory.

**Cause.** No change waits for the break, and its report waits on a failed link until an eviction. A write is reported only to the
directory of the handle's name.

**Open.** A fix for the link [is designed, but not built](../directory-leases.md#no-change-waits). A listing with links limits its
lease to 1 s.

**Expected failures.** `test_break_is_in_time_beside_a_failed_link`, `test_write_through_another_name_breaks_the_lease_at_once`.
