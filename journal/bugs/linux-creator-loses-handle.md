# A Linux creator in a drop box loses its descriptor

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** After a crash, a Linux descriptor fails if its user may create the file but not open it.

**Cause.** Linux replaces a lost handle with an ordinary open, which lacks the rights of the creation.

**Open.** Not attempted.

**Expected failure.** `test_creator_in_a_drop_box_replaces_its_lost_handle`.
