# A drain turned a wait for a handle break into a refusal

**Found by** an independent tester (a model) of maintenance.

**Symptom.** A native open, deletion or rename waited for an SMB client to close a cached handle. When its node was drained, it failed with
`SHARING_VIOLATION` or `ACCESS_DENIED`, although the client closed the handle in time.

**Cause.** A second refusal by the same open is final, because its break has not removed it. That also applied when the wait for the break had been cancelled.

**Fix.** A cancelled wait forgets that open, so the request ends as cancelled, and is repeated on the new node.

**Test.** `test_drain_repeats_a_request_that_a_cached_handle_would_refuse` in tests/integration/test_waiting_opens.py.
