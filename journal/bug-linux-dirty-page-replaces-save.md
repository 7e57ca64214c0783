# Linux wrote a lost lease's dirty page over another client's save

**Found by** a developer (a model), who tried a reviewer's suspicion (D6) with the kernel's client.

**Symptom.** A program had a cached write when its node failed. Another client saved the file. The program's `fsync` then succeeded, and its whole old
page replaced the saved bytes.

**Cause.** Linux follows a failed reconnection with a new open, and flushes through that. Only a lease that still existed refused outdated writes.

**Fix.** A node remembers each lease with write caching that it discards or cannot restore. The new open asks all members, and its lease then refuses writes and
overwrites until its last close. A handle that only timed out also leaves the file's change time, so a client that was suspended can continue on an unchanged file.

**Rejected.** Refusing the writes after every failed reconnection: programs without any cached write would fail after each restart of a cluster. Nothing in a
request tells a flush from a new write, or names the caching that the client had.

**Gaps** that an independent tester (a model) found in that fix:

| Gap | Fix |
|---|---|
| A second lost connection ended the refusal | The lease is remembered until its client's last close |
| A crash during a break left no record, and a stop forgot all | A withdrawn backup leaves the lease's key, and a stop hands the records over |
| After a restart, the timeout left no change time, so writes to an unchanged file failed (a regression) | A placeholder reads it too |

**Still open.** No node knows of the lease after a restart of all, or after the crash of the node that remembered it. And after a timeout with an
unchanged file, another client can still save before the flush.

**Cost.** One round trip to all nodes for each such open. A program also gets `EIO` if it had no dirty page.

**Tests.** tests/integration/smb/test_lost_leases.py, and `test_dirty_page_of_a_lost_lease_replaces_no_saved_data` in tests/kernel.
