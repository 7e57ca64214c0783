# Simultaneous uploads reset connections and released their locks

**Found by** the [sweep of faults at a node's limits](../limits-under-faults.md). 600 desktops each sent 8 MiB during a storage outage, and 454 connections were reset. With a budget of 256 MiB,
100 uploads also lost 13 connections in a drain, and 2 without any event.

**Cause.** A frame's buffer was allocated when its header arrived, without admission. Those buffers took the last free memory. Then every user held over twice the free memory, which reset each
connection whose buffers grew.

**Fix.** The rest of a frame above 128 KiB stays in the kernel until [`FrameQueue`](../request-limits.md#large-frames) admits it. Only a user who alone holds over half of the budget can be reset.

**Cost.** Each such frame takes a round trip between its I/O thread and the record loop. Many users together can exceed the budget by their connections' read-ahead, about 0.5 MiB each.

**Test.** `test_uploads_beyond_the_memory_budget_cost_no_connection`, `FrameQueueTest`, `MemoryOfOtherUsersEndsNoSession`, `ReceivesALargeFrameOnlyAfterItsAdmission`.
