# A lease was granted with an outdated size

**Found by** an independent test of file data and its caches.

**Symptom.** The storage delayed an open. Another node's client appended, and a third client opened the file through the first node. The first open
got write caching with the old size, and its append overwrote the record.

**Cause.** The append took the node's caching entry away, but the third open acquired it again. Only the node's own writes marked the opens in
progress.

**Fix.** A request for read caching that the node does not have marks all earlier opens in progress, which then get no caching.

**Cost.** Such an open gets no lease even if nothing has changed.

**Tests.** `test_delayed_open_gets_no_lease_with_an_outdated_size`.
