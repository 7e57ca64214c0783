# A Linux listing ends early after a disconnection

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** A Linux listing that is in progress at a disconnection ends early without an error, also with Samba.

**Cause.** Linux does not reopen a directory's handle, and reports the `FILE_CLOSED` of its next request as the end. A program got
111 of 3,000 names.

**Open.** No server can report it. `find_cifs_entry` turns each error of a further query into `ENOENT`, which the C library takes for the end. If that query itself causes the
reconnection, `smb2_reconnect` fails it before it is sent, so a node cannot continue the listing either. Only a listing that fits the first response is safe.

**Expected failure.** `test_listing_is_complete_or_fails_after_a_crash`.
