# A move lost every session that was older than the certificate authority

**Found by** an independent tester (a model) of the operator's tools. After `certificate replace-authority`, a drain
succeeded, but running Python and C++ clients could not verify the destination, and lost their locks.

**Cause.** Both libraries read `ca_file` once.

**Fix.** They read it before each connection, and load it if it has changed. A missing or invalid file leaves the last
valid content in use.

**Cost.** One read of a small file for each connection.

**Test.** `test_clients_follow_a_move_after_the_authority_was_replaced` in `tests/integration/test_reconfigured_moves.py`.
