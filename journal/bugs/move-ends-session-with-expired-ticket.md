# A drain ended the native sessions whose ticket had expired

**Found by** an independent test of Kerberos sessions in moves: a job under `godwit lock` was killed.

**Cause.** Every resume demanded a valid ticket, although such a session may keep and release its locks.

**Fix.** A resume demands one only after a request that needs it has reset the connection. A move does not carry that flag, because the repeated request sets it again.

**Cost.** None.

**Test.** `test_session_with_an_expired_ticket_keeps_its_lock_in_a_move`.
