# A failed write on FUSE truncated what another node had saved

**Found by** an independent test of file data on network storage: after a CephFS quota refused one node's append, 1,044,480 flushed bytes had shrunk to 4,096.

**Cause.** If a write with `O_DIRECT` fails beyond the size that the host has cached, Linux's `fuse_direct_IO` truncates the file to that size.

**Fix.** Such a write runs while its descriptor lacks `O_DIRECT`. The kernel then writes through, and truncates nothing; the server's own descriptor stays direct. A lock per descriptor keeps reads out meanwhile.

Rejected:

- Reading the size first. Another host can extend the file between that and the failure.
- A cluster-wide lock for extensions. It costs a round trip per write.
- A second descriptor. It costs an open per write, and can be refused.

One race remains: the cached size is too large when it is compared, another thread lowers it before the write begins, another host then appends, and the write fails. Clearing the flag for all writes would close it, but split each unaligned write in two calls.

**Cost.** One local `statx` per write. On FUSE, an extending write that starts inside a page and crosses its end takes two calls, and delays its handle's reads.

**Test.** `test_refused_write_keeps_what_another_node_has_appended`.
