# A lost announcement stalled a recovery after an outage

**Found by** the simulator, in 1 of 12,000 seeds, and repeated in a unit test.

**Symptom.** After an outage of the whole storage, one member's mount stayed blocked while three others died. Their locks were not released within 15 s.

**Cause.** The master announced each view once, and that member dropped one that overtook its predecessor. It could not read the log, so it stalled the
recovery, and the outage postponed its eviction. On real links, a reconnection can lose an announcement.

**Fix.** A heartbeat with the generation before an announced view is answered with that announcement.

**Test.** `AnnouncementTest.MemberThatCannotReadTheLogReceivesALostAnnouncementAgain`.
