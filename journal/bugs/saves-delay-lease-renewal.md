# Simultaneous saves evicted their node

**Found by** an independent test of 800 desktops that saved 2 MiB each through `ceph-fuse` at 250 Mbit/s.

**Cause.** The lease's renewal waited behind the data of 768 storage threads.

**Fix.** `TransferWindow` bounds that data. See [the design](../load-and-the-node-lease.md).

**Cost.** A mutex per transfer above 16 KiB on network storage, and a `statx` without a request per read of that size. A burst starts with 16 MiB in flight.

**Test.** `TransferWindowTest`.
