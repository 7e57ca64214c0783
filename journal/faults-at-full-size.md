# Faults at the full size

## The question

Do 24 nodes on CephFS keep every promise at that storage's peak, through a power loss, a partition and a rolling restart?

One host cannot answer it. There the nodes share a kernel and its cores with Ceph and the clients, no host can lose its unsynced
writes alone, and a round trip takes 20 us. [The earlier runs on 24 machines](full-size-on-separate-machines.md#failures-under-load)
used a generator that skipped large directories, had no rolling restart, and left three things open:

1. Why did requests take up to 65 s after a partition and a power loss?
2. Does a listing of 30,000 entries still outlast a client's timeout, and what else does it delay?
3. Does a slow machine still make the whole tail without being found degraded?

The smallest cluster that answers this has the earlier layout: 24 nodes, eight machines for Ceph and six for `godwit-bench`, and one
more for clients that record locks, saves and durable handles by one clock.
