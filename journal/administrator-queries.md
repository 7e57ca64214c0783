# Administrator queries and monitoring

An administrator needs owners, ages and hot files, but a node has up to a million handles at 512
bytes each, and queries are rare. So the rule was: a query may be slow, and a request may not pay for it.

| Need | Options | Chosen, and why |
|---|---|---|
| Age of a handle, lock or waiter | A 32-bit time in each. `files::Handle` is exactly 88 bytes, so that moves it from a 96-byte to a 112-byte allocation, and every range entry grows too | Entry IDs increase on each node, so one (time, next ID) sample per second dates all three kinds with no memory per entry. Old samples merge, which bounds them at 8,192. The cost: ages are approximate, and restart when a session moves |
| The session of a file's claim | A pointer per claim | A search of the sessions, 4,096 handles per loop iteration, only on nodes that have a claim on the file |
| Hot files | CTDB's migrations per record, which misses a pinned record and has no path. Permanent sampling, which costs every request | Exact counts during the query's own 1 to 10 s. Otherwise one comparison per request. The cost: no history |
| Queue order | Ask the data master | Each waiter's origin has its ticket, so the order is known during a recovery and with a silent data master |
| HTTP | prometheus-cpp's `Exposer`, which has no second kind of endpoint, and whose histograms take a mutex | Its serializer, with CivetWeb directly, and later [Beast's parser](bugs/monitoring-address-lacks-ipv6.md). The loops keep plain integers, and a scrape copies them on their own threads |
| Fence agent check | Run it with `action=monitor` | Only check that it is executable: a site's own agent may ignore the action and power a node off |
| Address hooks | Synchronous, as in CTDB | Queued notifications, so that a script cannot extend a failover |

Two wrong guesses made `doctor` report healthy clusters. It compared `cluster.directory` as written,
which differs when the path is relative to each node's file. And it took every state but `active` as
a failure, although a new member is `joining` until its first heartbeat arrives. It now compares
resolved paths, and passes a node that has answered every check.
