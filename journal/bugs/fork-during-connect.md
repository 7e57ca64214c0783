# A forked child kept the socket of a connect in progress

**Found by** an independent tester (a model) of the fixes to the clients. It was a suspicion from reading the
code.

**Cause.** The fork handler knew only the connections of established sessions.

**Fix.** It closes every connection from the end of its TCP handshake on. A fork in another thread during that
handshake still leaves the socket in the child.

**Tests.** `test_child_keeps_no_socket_of_a_connect_in_progress` in
`tests/integration/protocol/test_python_outcomes.py`.
