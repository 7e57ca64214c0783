# A mapping without a lease overwrites a save

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A Linux program stores to a mapped file whose lease is broken: its old page overwrites another client's save.

**Cause.** Linux discards mapped pages only at a break, and writes whole pages.

**Fix.** A page comes only from a read. So before a read from a page boundary, a lease that can write and has no caching gets read caching of which its client is not told.
Another client's next change then sends a break, and the client discards the page. The request waits for the recall of other nodes' delegations.

**Cost.** One round trip to the file's master for the first such read after each change, and one break for that change. After a refusal the node asks
once a second, and not at all while the handle has a lock or the file is contended.

**Open.** A page that is dirty at the other client's change is still written back whole, and that write equals a program's own of the same page. To save it, each
change would have to await the acknowledgement of a break, and each read that change; a silent client would then stall writers for 35 s. That was not built. The node also
gets no read caching while the file has a lock, or for 30 s after 16 breaks in quick succession.

**Tests.** `test_each_change_after_a_read_breaks_a_lease_without_caching`, and `test_mapping_without_a_lease_replaces_no_saved_data` in tests/kernel.

**Expected failures.** `test_dirty_mapping_without_a_lease_replaces_no_save`, `test_mapping_of_a_locked_file_replaces_no_save`.
