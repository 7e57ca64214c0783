# A logoff reported a loss that had not happened

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** A session moved while an administrator's forced close of its handle was syncing. The sync succeeded, but the logoff gave `UNEXPECTED_IO_ERROR`.

**Cause.** The move did not wait for that save, and an unknown outcome is reported as a failure.

**Fix.** The move waits for it for 5 s. After that the outcome is still reported as unknown, because blocked storage must not cost the session its other locks.

**Test.** `test_move_awaits_the_save_of_a_forced_close` in tests/integration/administration/test_forced_close.py.
