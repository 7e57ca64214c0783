# A drain with a slow sync terminated the command of `godwit lock`

**Found by** an independent tester (a model) of the clients and commands, with an `fsync` of 9 s.

**Cause.** The connection of a quiesced session was not read, so the echoes that confirm the lease had no answer.

**Fix.** The node answers echoes until the session is ready for its export. It holds the first other request, or the connection's end, and reads nothing behind it.

**Test.** `test_command_survives_drain_with_slow_sync` in `tests/integration/cli/test_lock_environment.py`.
