# A lock was granted before the break of read caching

**Found by** two independent testers (models), of the SMB front end and of recorded histories.

**Symptom.** While a lease holder's node was paused, exclusive locks were granted through other nodes. The holder could read the locked
ranges from its cache.

**Cause.** `LockService::Lock` started the breaks, but only writes awaited them.

**Fix.** Both use `BreakReadCaching`.

**Cost.** The first lock beside another node's read lease takes one more round trip, and waits while that node is silent.

**Test.** `LeaseTest.LockFollowsTheBreakOfReadCaching`.
