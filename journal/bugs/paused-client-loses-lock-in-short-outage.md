# A paused client lost its lock when its host was briefly unreachable

**Found by** an independent check of recorded histories. The outage met the first probe after its node had stopped.

**Cause.** Any failed connect counted as the client's end.

**Fix.** Only a refusal does. After another error the probe is repeated for 70 s, which is what a silent host has once it is connected.

**Cost.** The locks of such a client whose host is really gone stay 70 s longer.

**Test.** `test_paused_client_keeps_its_lock_through_a_short_outage`.
