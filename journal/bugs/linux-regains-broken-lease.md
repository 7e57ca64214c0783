# Linux regained a broken lease after a reconnection

**Found by** an independent test of clients and connectors.

**Symptom.** After a restart, a program's page replaced another client's flushed write, both clients held one exclusive lock, or an open waited 35 s.

**Cause.** The node sent the waiting break within 10 ms of the reconnection, and the client applied the response's lease afterwards. An
acknowledgement that then named write caching was refused, and nothing repeated the break.

**Fix.** The break waits 0.5 s, and is repeated in a new epoch after its first acknowledgement, and after any that names too much. See [the client's
defects](../linux-client-defects.md).

**Cost.** Up to 1 s and a round trip for the first conflict after a reconnection.

**Tests.** `test_first_break_after_a_reconnection_is_repeated`, `test_break_is_repeated_after_an_acknowledgement_with_write_caching`.
