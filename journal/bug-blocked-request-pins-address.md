# One blocked request cost every SMB client of an address its locks in a stop

**Found by** an independent tester (a model) of maintenance. The desktops were disconnected, their address stayed on the stopping node, which refused their logons, and their retained handles expired after 14 s.

**Cause.** An address stayed until every session that had begun there had moved, also one without a connection.

**Fix.** In a stop or forced drain, a session without a connection keeps no address, and any other only until two rounds have failed to move it.

**Cost.** That native session loses its connection after about 2 s, and resumes at the node's own address.

**Test.** `test_blocked_flush_does_not_keep_the_public_address`.
