# Changes of mode used up the reserve of a full volume

**Found by** a review (a model) of the manual, and reproduced with real processes.

**Symptom.** On a full volume, after 16 drains and enables, a killed node's locks were never released.

**Cause.** Every view took one of 32 reserved files, whatever its purpose and the cluster's size.

**Failed attempt.** This is open. Admissions and changes of mode left four files for each member. An independent tester (a model) showed that a
waiting change then hid a stop, that a dead link lost its sessions, and that address moves still used up the rest, so it was undone. A fix has to reuse
the files of superseded views.

**Test.** `test_changes_of_mode_on_a_full_volume_leave_room_for_a_failover`, an expected failure.
