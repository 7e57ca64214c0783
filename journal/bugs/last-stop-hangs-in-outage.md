# The last node's stop hung in a storage outage

**Found by** an independent test (a model) of [the stop's wait for share modes](stop-disconnects-unmovable-clients.md).

**Symptom.** The only or last node gets SIGTERM during a storage outage, while a client has a lock, or a handle that denies reading
or writing. It did not exit until the storage returned, and then ended that handle anyway. Before stops waited for share modes, it exited
after 150 s unless there was a lock.

**Cause.** A stop waits for no grant once the view marks every member as stopping. In an outage, a node cannot record its own mark.

**Fix.** The stop's timeout awaits no session if the view marks every other member.

**Cost.** None. Nodes that all get SIGTERM during an outage cannot learn of each other's stop, so each waits for its grants.

**Test.** `LastStopInAnOutageDoesNotWaitForAShareMode`.
