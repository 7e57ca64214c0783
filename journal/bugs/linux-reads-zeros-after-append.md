# Linux 6.12 read zeros after another client's append

**Found by** an independent test of clients and connectors.

**Symptom.** A mount opened a log within 1 s of another mount's append, and read zeros in place of the new data. Samba shows the same.

**Cause.** The client's defect, which needs read caching.

**Fix.** An open for reading is told of no new lease within 3 s of a change. An open for writing, and a Kerberos mount, keep the defect. See [the client's
defects](../linux-client-defects.md).

**Cost.** Such a descriptor reads from the node.

**Tests.** `test_reader_with_netfs_caches_no_recently_changed_file`.
