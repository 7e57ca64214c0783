# A planned stop gave an SMB client's lock to a waiter

[A later design](../disconnected-handles.md) has replaced the retention, and a stop now waits for the open case.

**Found by** a review of the manual against P2, and reproduced with Linux's client by an independent tester (a model).

**Cause.** A forced drain closes SMB sessions. Only write caching protected a disconnected handle's locks, and a file
that two clients use has none. So exactly the locks that mattered were released.

**Fix, in part.** The locked handles that can reconnect pass to a session without a client. That moves by the ordinary
handover, so no lock is released at any moment, and it moves again to the node at which the client reconnects. It ends
after 14 s. That sufficed for SIGTERM, but after a forced drain Linux reconnected before the address had moved, and repeated
its refused logon on that connection. Such a logon now resets the connection.

A locked handle with write caching keeps its lease instead, because another client must not overtake its cached writes. Breaks of
that lease wait 14 s for its reconnection, also on a node that restores or adopts it. A break in progress is withdrawn and
repeated, since no request has proceeded beside write caching. A handle with a request in progress is
[retained too](request-in-progress-loses-locks.md).

A lease that a refused open has reduced to RW is not durable, and neither is a handle with a pending deletion. The drain now breaks
such write caching first, and then retains the handle. If the client of an RW lease does not answer, that lease is awaited as above, but ends
after the 14 s, because no break would close it for an open that its share mode refuses. A lease whose handle break has timed out
has no cached writes, and is retained too.

**A handle that is not durable** now gets what needs no migration:

- Its write caching is broken before the disconnection, so its cached writes are saved. At first an unanswered break
  also discarded the lease's durable handles, as an independent tester (a model) found. Every handle in such a break is now awaited.
- The drain waits up to 5 s for its unlocks, and starts no new transaction meanwhile, so a short one is never cut.
- Its locks and leases end only after its client has closed the connection, or has had 1 s to see its end.

**Still open.** A lock that such a handle holds for longer is released. The handle's ID is valid only in its session, that session
only on its TCP connection, and the connection ends with the process. The protocol's only way back to a handle is a reconnect context, which
this client never sends. So each remaining choice fails:

| Choice | Result |
|---|---|
| Keep the lock without its handle | Nobody can use or release it. It refuses its own client's new open, and still ends |
| Give it to the same client's next open | That client takes its locks for lost, so it would conflict with this one, and never release it |
| Wait for the unlock | That is `drain` without `--force`. SIGTERM must exit within 30 s |
| Move the connection, with its keys and requests | It would work, and is a new feature |

The list is complete: once the process has exited, the lock is either released, or kept for a client that has no request with which to use or release it. The first
breaks P2, and the second must end by a timeout, which breaks it later. So only the last two choices keep P2, and `drain` without `--force` before the stop is one of them.

**Cost.** If the client does not reconnect, such a handle's locks and share mode last 14 s longer, also against its own
user's next open. With write caching, every other open of the file waits that long. A forced drain takes up to 6 s longer.

**Tests.** `tests/integration/smb/test_retained_locks.py`, with an expected failure for the open case, `test_forced_drain.py`, and
`DurableHandleTest.DrainKeepsTheLockOfAHandleWhoseHandleBreakHasTimedOut`.
