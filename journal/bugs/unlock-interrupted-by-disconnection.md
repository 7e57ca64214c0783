# A lost connection interrupted an unlock of several ranges

**Found by** an independent tester (a model), as a lead.

**Symptom.** A durable handle reconnected with only the later ranges of its last unlock. A repetition of the request fails at the first range, so they stayed locked.

**Cause.** Each range looked the handle up in its session, which had ended meanwhile.

**Fix.** The request continues on the disconnected handle, whose reconnection waits for it. A request with a range that is not locked still
releases those before it, as MS-SMB2 3.3.5.14.1 specifies.

**Test.** `test_unlock_of_two_ranges_completes_after_its_connection_is_lost` in tests/integration/smb/test_durable_state.py.
