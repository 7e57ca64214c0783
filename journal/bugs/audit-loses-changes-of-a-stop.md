# Changes in progress at a stop had neither an event nor a gap

**Found by** an independent tester (a model) of the operator's tools, who deleted files during `godwit cluster stop`.

**Cause.** An event is recorded when its change completes. A stop without a handover ended the segment while changes were in the storage, and those then took effect.

**Fix.** Each unrecorded change holds a token. A segment that ends while one is held gets a gap, and the stop writes another one if a change starts during that write.

**Cost.** A reference count for each audited request.

**Test.** `test_change_that_a_stop_interrupts_is_a_gap`, which failed without the fix. The tester's script passes with SIGINT and SIGTERM.
