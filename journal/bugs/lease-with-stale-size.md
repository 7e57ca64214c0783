# A read lease was granted with a stale size

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** An open that raced with another handle's size change on its node got read caching and the old size, and no break.

**Cause.** The open reads the size before its lease is granted, and only a change that was still in progress prevented the lease.

**Fix.** The end of a change marks the file's opens that await a lease, and those get no caching.

**Test.** `LeaseTest.SizeChangeBetweenAnOpenAndItsAnswerPreventsTheLease`.
