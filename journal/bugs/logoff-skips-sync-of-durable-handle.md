# A logoff confirmed a durable handle's unsynced writes

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** `LOGOFF` succeeded without a sync, although the storage had lost the handle's write.

**Cause.** A handle that could reconnect was only suspended, and its later close is unconfirmed.

**Fix.** An orderly end of a session flushes each modified handle that it keeps. A failure is reported, and ends the handle.

**Test.** `test_logoff_reports_a_failed_sync` in tests/integration/smb/test_durable_state.py.
