# A failback loses a connection whose TCP port its host has seen before

**Found by** an [independent check](../independent-check-of-speed-work.md) (a model), once by ordinary reuse of a port. 0.4.0 has it too.

**Symptom.** A host is cut off, and its client connects to the address's new holder from the same TCP port. When the address returns, that
connection gets no answer and no reset, and its handles that are not durable end. The log has `cannot move the SMB connection` and
`connect: Cannot assign requested address`.

**Cause.** The old connection's socket is still in the host's kernel, because its FIN was never acknowledged. The restored socket
has the same addresses and ports, so its `connect` fails, after the source has yielded.

**Open.** No fix was tried. The destination could destroy the sockets of an address that it does not hold before an import
(`SOCK_DESTROY`, which needs `CONFIG_INET_DIAG_DESTROY`), or refuse the move before the yield.

**Expected failure.** `test_connection_from_a_reused_port_survives_the_failback`.
