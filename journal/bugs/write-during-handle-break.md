# A write was acknowledged before the break of read caching

**Found by** two independent testers (models), of the SMB front end and of recorded histories.

**Symptom.** While a break from RH to R was unacknowledged, another client's write succeeded. The holder had been told that it keeps
read caching, and could read stale data for up to 35 s.

**Cause.** `FileLease` stopped enforcing read caching once its break was required, not once it was sent.

**Fix.** It is enforced until the notification is sent, and `LeaseTable::Revoke` waits for that. The wait was at first as long as the earlier break, which
caused [three new bugs](change-waits-for-handle-break.md).

**Cost.** Such a write, size change or lock waits for the holder's acknowledgement, for at most 1 s.

**Test.** `test_change_during_a_handle_break_follows_the_read_break` in tests/integration/smb/test_break_delivery.py.
