# A sole Linux writer lost its writes after a new time or mode

**Found by** an independent test of clients and connectors.

**Symptom.** A program set its file's time, or created it with mode 0444, and wrote. After a failover its descriptor failed, and the cached write was
lost.

**Cause.** The cache owner's entry kept the old time, which looked like a direct change. And the open that replaces the handle was refused by the
read-only attribute.

**Fix.** Setting the time updates the entries, after it has checked them for a direct change. The replacing open ignores that attribute if its user
could clear it. The tags of a file ID are the client's word, so they grant nothing else; a creator without rights to existing files still loses the
descriptor.

**Cost.** The attribute lock and up to four calls when a time is set on a file with cache owners.

**Tests.** `test_only_writer_continues_after_a_change_of_attributes`, `test_new_time_hides_no_direct_change`.
