# A Python session outlived its process

**Found by** an independent tester (a model) of the clients and commands. A lock stayed while a forked child
lived, and for 10 s if a response was unread at the exit.

**Cause.** The child shared the socket, and the kernel resets a connection with unread input.

**Fix.** A fork handler closes the child's descriptors, and an exit handler sends FIN.

That handler first ran too early; see [its correction](exit-handler-loses-writes.md).

**Tests.** `test_session_ends_with_its_process` in `tests/integration/protocol/test_python_outcomes.py`.
