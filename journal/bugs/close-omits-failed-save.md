# Python's `close` confirmed a failed save

**Found by** an independent tester (a model) of the fixes to the clients. Every call succeeded although a sync
had failed: in an interrupted `Handle.close`, at the end of an abandoned generator, or in `godwit handle close`.

**Cause.** The library forgot a file at any answer to its close, whether or not the program got that. The node
told only the administrator of a forced close's failure.

**Fix.** A repeated `Handle.close` continues the first one. `Session.close` raises each failure of a close or
`disconnect_tree` that no exception has reported. The node keeps the first failure of a forced close, also
through a move, and returns it to the logoff.

**Cost.** If a session moves during the sync of a forced close, its logoff reports `UNEXPECTED_IO_ERROR`,
because the outcome is unknown.

**Tests.** `test_failure_of_interrupted_close_is_reported_once`,
`test_close_repeats_failed_save_that_ended_a_generator` and `test_close_reports_failed_save_of_forced_close` in
`tests/integration/protocol/test_python_outcomes.py`.
