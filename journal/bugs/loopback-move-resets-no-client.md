# A kill during a loopback move reset no client

**Found by** an [independent check](../independent-check-of-speed-work.md) (a model), in 2 of 182 kills.

**Symptom.** A node was killed while its loopback address moved. A client that waited for an answer got no reset.

**Cause.** The loopback backend sent no tickle ACKs, because the kernel resets a dead process's connections. It does not reset a
socket that is exported, or restored but not yet started.

**Fix.** That backend publishes an address's connections during its move, and the next holder tickles those that it lacks.

**Cost.** None outside a move.

**Test.** `test_waiting_client_is_reset_if_its_socket_is_lost_with_the_source` in tests/integration/smb/test_connection_move_faults.py.
