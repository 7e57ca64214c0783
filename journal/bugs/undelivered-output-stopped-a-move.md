# A move of clients on slow links got a node evicted

**Found by** an independent test of the limits.

**Symptom.** With 1,100 clients that each awaited 8 MiB, the record loop was stuck in the export or the import.

**Cause.** The limit of a transfer omitted the sockets' output.

**Fix.** Above 240 MiB in all, each connection with more than its share is busy, so the move waits for the delivery or
is repeated. The copies count as the loop's progress.

**Test.** `test_move_waits_until_large_responses_are_delivered` in tests/integration/smb/test_unmovable_clients.py.
