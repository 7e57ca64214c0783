# One blocked request cost every SMB client of an address its locks in a stop

**Found by** an independent tester (a model) of maintenance. The desktops were disconnected, their address stayed on the stopping node, which refused their logons, and their retained handles expired after 14 s.

**Cause.** An address stayed until every session that had begun there had moved, also one without a connection.

**Fix.** In a stop or forced drain, a session without a connection keeps no address, and any other only until two rounds have failed to move it.

**Cost.** That native session loses its connection after about 2 s, and resumes at the node's own address.

**Test.** `test_blocked_flush_does_not_keep_the_public_address`.

**Regression.** A second tester (a model) showed that a client that knows only the public address could then not resume, and that a `godwit lock` was ended although no
SMB client needed the address. The address now leaves early only if SMB clients were disconnected from it, and the native client is first told the node's own address
(`test_busy_session_keeps_a_connection_to_its_node`).
