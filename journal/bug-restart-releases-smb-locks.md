# A planned stop gave an SMB client's lock to a waiter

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
[retained too](bug-request-in-progress-loses-locks.md).

**Still open.** A handle that is not durable cannot reconnect, so keeping its lock would only delay the loss. That needs
a migration of SMB connections, which was not attempted. A lease that a refused open has reduced to RW is not durable either: no
break would tell a conflicting open that its client is gone.

**Cost.** If the client does not reconnect, such a handle's locks and share mode last 14 s longer, also against its own
user's next open. With write caching, every other open of the file waits that long.

**Tests.** `tests/integration/smb/test_retained_locks.py`, with an expected failure for each open case.
