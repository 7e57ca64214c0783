# An interrupted open truncated its file later

**Found by** an independent tester (a model) of the clients and commands. Ctrl-C ended an overwriting open
that waited for a lease break. The file was emptied after the holder had flushed it.

**Cause.** Only lock requests could be cancelled.

**Fix.** `cancel` ends an open's wait for a break, and an unsent request is dropped. An open can also be
delayed where it cannot be cancelled, so Python awaits the outcome of a modifying open before it raises.

**Cost.** Ctrl-C in such an open takes a round trip, or a second Ctrl-C if the node is blocked.

**Tests.** `test_interrupted_open_does_not_truncate_later` in `tests/integration/test_waiting_opens.py`.
