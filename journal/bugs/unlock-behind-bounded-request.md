# An unlock waited for an unrelated silent node

**Found.** By an independent tester (a model) of the lock state. A handle tried a silent node's range, and its unlock of
another range then waited for that node's death, as did the waiters.

**Cause.** A suspended operation suspended all later ones of its handle.

**Fix.** In a record with a bound, a handle's acquires and releases follow each other only where they overlap.

**Test.** `test_unlock_passes_its_handles_request_for_a_silent_nodes_range`.
