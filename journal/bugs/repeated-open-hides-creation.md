# A repeated `open_if` hid its unsaved creation

**Found by** a developer (a model) who read the clients' code.

**Cause.** The repetition in a new session answers `OPENED`, so a later loss of that session was not reported.

**Fix.** Both libraries count such a handle as unsaved until its flush or close.

**Cost.** They report a loss also if the file existed before.

**Tests.** `test_creation_by_repeated_open_counts_as_unsaved` in
`tests/integration/protocol/test_python_outcomes.py`;
`LogOffReportsLostHandleOfRepeatedOpenThatCanHaveCreatedItsFile` in `tests/unit/client/session_test.cc`.
