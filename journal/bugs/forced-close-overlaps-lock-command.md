# `session close` gave a lock away while its command ran

**Found by** an independent tester (a model) of the clients and commands: a child of the command wrote 32 ms after the next grant, and 2.9 s after it if the guard was paused.

**Cause.** A forced close released at once, although the node had confirmed its lease to the client.

**Fix.** It ends the session at once, but closes its handles 0.5 s after the confirmed time. The same holds for a disabled user.

**Cost.** `session close` of such a session takes about 3.5 s, so it waits 6 s for a silent node.

**Test.** `test_command_ends_before_a_forced_close_releases_its_lock` in `tests/integration/cli/test_lock_environment.py`.
