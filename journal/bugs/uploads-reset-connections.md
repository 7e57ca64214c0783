# Simultaneous uploads reset connections and released their locks

**Found by** the [sweep of faults at a node's limits](../limits-under-faults.md). 600 desktops each sent 8 MiB during a storage outage, and 454 connections were reset. With a budget of 256 MiB,
100 uploads also lost 13 connections in a drain, and 2 without any event.

**Cause.** A frame's buffer was allocated when its header arrived, without admission. Those buffers took the last free memory. Then every user held over twice the free memory, which reset each
connection whose buffers grew.

**Fix.** The rest of a frame above 128 KiB stays in the kernel until [`FrameQueue`](../request-limits.md#large-frames) admits it. Only a user who alone holds over half of the budget can be reset.
A waiting frame stops the timeout of its client's lease breaks; the first version omitted that, and could cut a write-back off.

**Cost.** Each such frame takes a round trip between its I/O thread and the record loop. In three alternating runs of `bulk-io`, that was within the noise: writes of 1 MiB over SMB had 1,179 to 1,241 MiB/s before and
1,232 to 1,317 after, native ones 979 to 1,126 and 755 to 1,401, and those of 256 KiB over SMB 1,134 to 1,747 and 1,033 to 1,535. Many users together can exceed the budget by their connections' read-ahead, about 0.5 MiB each.

**Test.** `test_uploads_beyond_the_memory_budget_cost_no_connection`, `test_write_back_that_waits_for_memory_keeps_its_lease`, `FrameQueueTest`, `MemoryOfOtherUsersEndsNoSession`, `ReceivesALargeFrameOnlyAfterItsAdmission`.
