# A mapping without a lease overwrites a save

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A Linux program stores to a mapped file whose lease is broken: its old page overwrites another client's save.

**Cause.** Linux discards mapped pages only at a break, and writes whole pages.

**Open.** The write equals an ordinary one, so no fix is known. [A lost lease](linux-mapping-replaces-save.md) is handled.

**Expected failure.** `test_mapping_without_a_lease_replaces_no_saved_data`.
