# A slow destination filled the source's log

**Found by** `rolling-restart` on storage with 20 ms per call.

**Symptom.** While a restarted node opened a share, the source warned of each SMB session that the node "cannot open" its path: 3,344
lines for a few hundred clients. The move then succeeded.

**Cause.** The warning for a refused native session was also written for each session of an address.

**Fix.** Only `AddressMover` names those: at most ten, once its attempts have ended.

**Test.** `test_refused_address_has_no_warning_for_each_session`.
