# A retained handle had a lock without its sequence number

**Found by** a developer (a model), in a sweep of the simulator: one seed in 21,000 reported "a handle has other locks than its client".

**How it showed.** A node stopped while another was paused. A client reconnected its retained handle and replayed its unanswered lock
request, which failed with `LOCK_NOT_GRANTED` although the handle had that lock.

**Cause.** A granted lock still waits for the break of other nodes' read caching, and stores its sequence number afterwards. The forced
drain took the request for complete, and moved the handle with the lock and without the number.

**Fix.** The handle counts its lock requests until their numbers are stored, and [moves only afterwards](request-in-progress-loses-locks.md).

**Test.** `HandoverTest.RetainedHandleCanRepeatALockRequestThatAwaitedABreak`.
