# `audit --since` omitted the events of a node that had started with its clock behind

**Found by** an independent tester (a model) of the operator's tools: 5 of 10 deletions were missing, without a gap.

**Cause.** A reader takes the start of a node's next segment, by the order of names, for the end of a segment. The new segment's name preceded its predecessor's, so it seemed to have ended already.

**Fix.** A new segment's name is later than the start and the last write of each of that node's segments. Segments that earlier versions named out of order stay as they are; a query without `--since` shows them.

**Cost.** None; the writer already read those files' metadata.

**Test.** `test_period_has_the_events_of_a_node_that_started_with_its_clock_behind`, which failed without the fix. The tester's script passes.

**The same mistake in a segment.** An independent tester (a model) of that fix noticed that a query stopped reading a segment at its first line before `--since`. After a backward step of the clock, that hid the earlier pages. A query now reads each selected segment whole, which is up to 16 MiB for each node. `test_period_has_the_events_before_a_backward_step_of_the_clock` failed without that.
