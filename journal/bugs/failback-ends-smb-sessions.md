# A failback cut off the answer to an SMB logoff

**Found by** a review of the fault tests: two CephFS scenarios counted a host's return as part of its fault, because SMB
connections were once lost when its address moved back. Three runs without that allowance had passed.

**Symptom.** With a blocked sync and addresses on real interfaces, the client got a reset instead of the answer to its logoff, and so
did not learn whether its files were saved. On loopback addresses the connection survives the move, which hid it.

**Cause.** A session stopped pinning its address when its logoff began. A failback waits for exactly that moment, and on CephFS the
logoff's syncs are slow. A connection without a session could also log on at an address that had been released.

**Fix.** The address stays until 100 ms after the answer, except in a forced drain. No session starts at a released address. The scenarios'
allowance is removed. The history of the first observation was not kept, so its cause is inferred.

**Tests.** `test_failback_waits_for_the_answer_to_an_smb_logoff` in tests/integration/test_address_availability.py, and
`test_no_session_starts_at_a_released_address` in tests/integration/smb/test_maintenance.py.
