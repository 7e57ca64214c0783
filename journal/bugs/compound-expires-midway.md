# A ticket's expiry within a compound hung Linux

**Found by** an independent test of clients and connectors.

**Symptom.** A Kerberos ticket ended while the first request of a rename's compound waited. The call never returned, and held its directory's lock.

**Cause.** Each request checked the expiry, so one frame had a success and then `NETWORK_SESSION_EXPIRED`, which the client does not handle.

**Fix.** Once a request of a frame has passed that check, the later ones of its session do too.

**Cost.** A frame can finish after its ticket's end.

**Tests.** `test_compound_outlasts_the_expiry_of_its_ticket`.
