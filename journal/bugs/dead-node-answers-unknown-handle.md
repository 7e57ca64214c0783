# A node that was declared dead answered a request for an unknown handle

**Found by** the simulator, with seed 21020768. The answer, `FILE_CLOSED`, was true.

**Cause.** That answer preceded every check of the node's lease.

**Fix.** The native front end checks the lease before it.

**Test.** `HandoverTest.NodeWithoutALeaseDoesNotAnswerARequestForAnUnknownHandle`.
