# A backup had an unlock without its sequence number

**Found by** a developer (a model), in a sweep of the simulator: a restored handle's replayed unlock failed with `RANGE_NOT_LOCKED`.

**Cause.** From the log and the code: a backup could be stored between a request's effect on the locks and the recording of its number.

**Fix.** No backup is stored during that time. The request stores one when it ends.

**Test.** The simulator's check that a handle has its client's locks. No directed test forces this order.
