# A failback that could not complete refused SMB logons at its address

**Found by** an independent tester (a model) of maintenance, with all nodes active.

**Cause.** New sessions at an address that is about to leave are redirected, which an SMB client cannot follow. One native session that could not return kept the address in that state.

**Fix.** On a serving node, an SMB logon is accepted, and so postpones the failback.

**Cost.** The address returns only after that session has ended.

**Test.** `test_logon_succeeds_while_a_native_session_cannot_return`.
