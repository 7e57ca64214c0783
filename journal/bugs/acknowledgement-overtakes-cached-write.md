# A break's acknowledgement overtook the cached write before it

**Found by** an independent tester (a model) of saves, with the kernel's client and no failure.

**Symptom.** A Linux program had a cached write, and its node's storage took 100 ms for that. Another client's open succeeded meanwhile, read the old data and saved.
The cached write then replaced that save.

**Cause.** Linux sends its writes and then the acknowledgement, without awaiting their responses. The node completed the break at once.

**Fix.** An acknowledgement waits for the writes of its lease or oplock that its connection has received before it (`CachedWrites`). Later writes do not delay it. If the break times out
instead, the writes in progress are [announced](late-write-of-ended-session.md), so other clients' writes wait for them.

**Cost.** The open that has caused the break waits for the storage to complete those writes. After the timeout of 35 s, a read can still miss them.

**Tests.** `test_acknowledgement_does_not_overtake_a_cached_write` and `test_cached_write_that_outlasts_its_break_replaces_no_save`. All three cases failed before.

**A second connection.** An independent tester (a model) of this fix acknowledged on one connection while the same lease's write on another was in the storage. `CachedWrites` belonged
to a connection, but a lease belongs to the node. The server now has one list. Test: `test_acknowledgement_awaits_a_cached_write_of_another_connection`, which failed before.
