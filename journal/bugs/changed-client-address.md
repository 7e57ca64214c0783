# A new client address lost the sessions that returned to its node

**Found by** an independent tester (a model) of the operator's tools. After `node restart 0` with a new
`client_address`, that node's sessions returned to it, and their clients were sent to the old address.

**Cause.** Each node redirected clients to the address that it had read at its own start.

**Fix.** A node announces its address to each member that is new in its view, and the announcement takes precedence.

**Test.** `test_session_returns_to_a_node_with_a_new_client_address` in `tests/integration/test_reconfigured_moves.py`.
