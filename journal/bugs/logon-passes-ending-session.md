# A reconnecting client met its own old handle

**Found by** a developer (a model), who tried a reviewer's suspicion (J15).

**Symptom.** A client lost its connection during a slow write, and named that session in its logon at another node. Its open got `SHARING_VIOLATION`.

**Cause.** The logon waited only for a session that it ended itself. One whose node had already noticed the loss was unknown, although its handles were open.

**Fix.** A node tracks the sessions that are still releasing their handles, and the logon waits for those too, for the same 2 s.

**Test.** `test_logon_waits_for_a_previous_session_that_is_already_ending` in tests/integration/smb/test_reconnection.py.
