# Closing a session confirmed a lost creation or truncation

**Found by** an independent tester (a model) who followed up other testers' leads. After a node's kill and a
power loss, a created file was absent and a truncated one had its old content, although `Session.close` had
succeeded.

**Cause.** Both libraries counted only writes and size changes as unsaved, and nothing on a write-through
handle.

**Fix.** An open that creates or truncates counts until a flush, a write-through write or the close.

**Cost.** A program that leaves such a handle open through a node's failure now gets `SessionLost` from
`close`.

**Tests.** `test_close_reports_lost_creation_and_truncation` in
`tests/integration/protocol/test_python_outcomes.py`; `LogOffReportsLostCreationThatNoAwaitedCallHasReported`
in `tests/unit/client/session_test.cc`.
