# A node that had just joined did not reset a failed node's idle clients

**Found by** an independent check of recorded histories. Such a client kept using a stale cache.

**Cause.** A new member got the lists of connections only at their holder's next interval.

**Fix.** When a failed node's address is assigned, every member sends its copy of that list to the new holder.

**Rejected.** Sending the lists at the join only shortens the window.

**Cost.** One message per member and address in a failover.

**Test.** `NodeThatHasJustJoinedTicklesTheClientsOfADeadHolder`.
