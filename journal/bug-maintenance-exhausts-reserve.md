# Changes of mode used up the reserve of a full volume

**Found by** a review (a model) of the manual, and reproduced with real processes.

**Symptom.** On a full volume, after 16 drains and enables, a killed node's locks were never released.

**Cause.** Every view took one of 32 reserved files, whatever its purpose and the cluster's size.

**Fix.** The reserve grows with the cluster. Admissions and changes of mode leave four files for each member but the last.

**Cost.** Such a change then waits until space is freed.

**Test.** `test_changes_of_mode_on_a_full_volume_leave_room_for_a_failover`.
