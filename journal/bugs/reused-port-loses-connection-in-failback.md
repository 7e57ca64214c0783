# A failback loses a connection whose TCP port its host has seen before

**Found by** an [independent check](../independent-check-of-speed-work.md) (a model), once by ordinary reuse of a port. 0.4.0 has it too.

**Symptom.** A host is cut off, and its client connects to the address's new holder from the same TCP port. When the address returns, that
connection gets no answer and no reset, and its handles that are not durable end. The log has `cannot move the SMB connection` and
`connect: Cannot assign requested address`.

**Cause.** The old connection's socket is still in the host's kernel, because its FIN was never acknowledged. The restored socket
has the same addresses and ports, so its `connect` fails, after the source has yielded.

**Fix.** After that error, the destination destroys the old socket with `SOCK_DESTROY`, and connects again. It looks the socket up first,
because the kernel selects the listener if the connection has ended meanwhile. Closing sockets with a reset would not have covered a killed process.

**Cost.** None. A kernel without `CONFIG_INET_DIAG_DESTROY` keeps the bug; Debian's has it.

**Tests.** `test_connection_from_a_reused_port_survives_the_failback`, `ImportReplacesAClosedSocketWithItsEndpoints`.
