# Suspected bugs of leases and durable handles that were not changed

**Found by** a review (by a model) of the manual and the journal. The first three, the fifth and the last two were run; the others were judged from the code and the protocol.

| Suspicion | Result |
|---|---|
| Channel sequence numbers are ignored, so an outdated request could land after its replay | Refuted. They order the channels of one session, and a session has one connection. A handle reconnects only after its old session has ended and its requests have completed. See `test_request_of_the_previous_connection_is_refused` and `test_blocked_write_does_not_land_after_its_repetition`. Writes, truncations and overwrites that waited in a node paused for 2.3 s, beyond the logon's 2 s, replaced no later save in over 300 attempts |
| A stat or listing shows no cached writes | An open for attributes breaks no lease (MS-SMB2 3.3.1.4), as on Windows. Those writes are not acknowledged by any node. Each of 199 acknowledged writes under write caching was in the next stat and listing through another node |
| A client uses its cache until it notices its node's failure, or receives a break that was sent | A [new connection got no reset](new-connection-gets-no-reset.md). Otherwise no message can reach it sooner, and a cache has no expiry. What Linux did after its reconnection was a bug: see [that entry](linux-uses-lost-lease.md) |
| Cached writes and locks are lost if a durable handle cannot reconnect | True in the cases that the manual lists. The reconnection fails, so the client knows, [except Linux's](linux-dirty-page-replaces-save.md). Restoring more needs persistent handles |
| A client that reopens through another node can meet its own old handle | Until its old connection is known to be lost, the handle is a valid grant. A logon that names the previous session ends that first, but [had a gap](logon-passes-ending-session.md) |
| One lease key on two nodes is two leases | They break each other, which costs caching and gives no stale data |
| Two streams of one file whose names have one 30-bit hash share a record | They can refuse each other needlessly, with a chance of 1 in 10^9 for each pair |
| Linux shows a replaced file's old content by name while it has that file open | True, also with `nolease`, until the close. It then reports the old file's link count of 0, so it asks through its old handle, which must keep the old content |
| SQLite reports `database is locked` on a Linux mount | True with and without leases. Probably it converts a shared lock to an exclusive one, which SMB's locks refuse. The requests were not traced |
