# Requests waited forever for a record that a paused node had kept

**Found by** a developer (a model), in a sweep of the simulator: in one seed of 2,500, five requests were never answered.

**Cause.** A record had migrated to a node that was then paused, and its bucket moved. The new master suspended requests for that node's bound. The node
returned and reported that it kept the record, but only a new request recalled a record. Its own directory rename waited for the suspended requests, so
it never closed the handle either.

**Fix.** A master recalls the record whenever it examines suspended operations.

**Cost.** None.

**Test.** `IsolationTest.RecordInALateReportIsRecalledForTheOperationsThatWaitedForItsBound`.
