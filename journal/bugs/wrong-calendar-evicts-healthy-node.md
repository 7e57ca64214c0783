# A member with a wrong calendar got its healthy peers evicted

**Found by** an independent check of recorded histories with steps of the clock. After a step to before the certificates' start, that member refused each new link. A reset link cost its peer the membership, and no restarted node could rejoin.

**Cause.** The handshake between nodes checked validity by the local calendar, although the manual allows that to be wrong.

**Fix.** Nodes ignore the start of validity. A node whose own certificate seems expired accepts a peer's if that was valid at the start of its own.

**Cost.** If all certificates have really expired, running nodes keep their links; clients and starting nodes still refuse.

**Test.** `test_member_whose_calendar_has_left_the_certificates_accepts_a_joiner`.
