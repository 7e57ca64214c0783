# A slow domain controller cost a native session its locks

**Found by** an independent test of Active Directory: the next service ticket took 13 s.

**Cause.** The node resets the connection to ask for a ticket, which started the 10 s for a resume.

**Fix.** A session from which a ticket is demanded gets the 60 s of a move.

**Cost.** A client that has no ticket keeps its locks for 60 s instead of 10.

**Test.** `test_session_awaits_a_slow_ticket`.
