# A removed stream stayed cached

**Found by** an independent test of file data and its caches.

**Symptom.** A client kept a stream's lease through a handle for attributes only. Another client overwrote the file, and no break followed.

**Cause.** The overwrite only probed each stream's share modes. So did a rename over a stream.

**Fix.** Both reserve the removed stream's range, which breaks its read caching.

**Cost.** An open, a reservation and a close in the record of each removed stream.

**Tests.** `test_overwrite_breaks_the_lease_of_a_removed_stream`.
