# Linux wrote a lost lease's dirty page over another client's save

A [later design](../linux-lost-handles.md) has replaced these fixes.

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

**Second fix.** That design failed open. Testers (models) replaced a save after a restart of all nodes, after a crash of the node that
remembered the lease, and by saving between the new open and its flush. A stale entry could also refuse valid writes. So the default is now
to refuse, and memory can only admit:

- The upper half of the volatile file ID is a *cache tag*: zero without write caching, and else a hash of the file's inode, size and change time.
  The reconnection presents it, so no node has to survive. A change time within 20 ms of the open proves nothing, unless the file is empty.
- Nodes remember newer tags (`WriteCachingEnds`): the file's state at a handle's timeout, and zero once its client has acknowledged a break of
  write caching. Without the latter, two clients that share a file would get `EIO` after every crash. A second node has that entry too.
- If a tag matches, the new open gets write caching again, so a later save waits for the flush. If another client has the file open, the lease
  keeps an invisible read caching, whose break starts the refusal.
- A lease gains no write caching beside a handle whose tag may be zero.

**Rejected.** A mark on the storage, which costs every save a call. A break as a barrier between old and new writes: a program's pending write
precedes its acknowledgement, and Linux waits for that write.

**Gaps** that an independent tester (a model) found in that fix, with the kernel's client:

| Gap | Fix |
|---|---|
| A program's new open overtook the kernel's reconnections. It presents no tag, and the old page went through it | On a connection whose logon names a previous session, opens with a lease wait until no reconnection has run for 1 s |
| After a clean restart, a logger got `EIO`, because its own writes had outdated its tag (a regression) | A stopping node with a valid lease stores its tags in the cluster directory |
| The same after another client had only read the file | A handle that a break closes leaves a tag too |
| A reader on the same mount prolonged the refusal | It ends with the lease's last writer |

**Gaps** that a further independent tester (a model) found in those fixes:

| Gap | Fix |
|---|---|
| Linux repeats a failed reconnection for each I/O on a stale descriptor, so the mount's opens waited without limit (a regression) | Each handle extends the wait once, by at most 40 s for each of its two requests |
| A reader kept the old pages in the kernel. A new open regained caching, read them and wrote them over a save (partly a regression) | Linux's lease without caching is never upgraded. That costs caching until the mount's last close of the file |
| A busy writer got `EIO` after a clean restart: its change time was too recent, or it wrote after the tag was stored | An exiting node executes no further SMB request, awaits the running ones, and reads a recent change time again after 40 ms |
| A second stop replaced the first one's stored tags | The node's file keeps its newest 131,072 entries |

**Reconnections that pause for over 1 s.** Linux does not say when they have ended, so an open could still overtake one. A proxy that withholds one reconnection showed that with the
kernel's client, also for a clean page of a descriptor that the program had closed. Nodes now remember the key of each lost lease with write caching: on the handle's node, on that of
its backup, and in a stop's file. The first open for writing on a successor connection collects the client's keys. An open with such a key sends a break, and waits for the old
handle's reconnection or for the acknowledgement, which Linux also sends for a pending open. So an outdated key costs one open its caching, and refuses nothing. A timeout only refuses writes.
The first version was a regression, which an independent tester (a model) found: a break that closes Linux's last deferred handle gets no acknowledgement, so `cat file; echo x >>file` waited 10 s and got `EIO`.
The break is now repeated after 0.2 s, at doubling intervals.
A break before *every* such open would need no memory. It was not tried: it would end caching for the whole connection, and each open that Linux does not acknowledge would fail.

**Still open.** After a crash without a backup no node knows the key, so only the 1 s protects. And such a crash leaves only the tag of the open, so a program that has written since gets `EIO`.
So does one whose node could not read all its open files' states within 0.5 s of a stop, or whose node hung while another client opened the file. In that case the backup
is probably not adopted, and so nothing proves that no save has preceded. No fix of these two was attempted. Nor was one for a program's own rename
that precedes its handle's reconnection, and so outdates the tag. All have expected failures.

**Cost.** One round trip to all nodes for each failed reconnection with a tag, and one batched message for each acknowledged break. After a failover, a Linux
client's new opens wait 1 s longer. Its first open for writing asks all nodes, and waits for a silent one until that one's lease has ended. A stop takes up to 0.5 s longer. IDs of 0.2.0 count as outdated tags.

**Tests.** tests/integration/smb/test_lost_leases.py, and `test_dirty_page_of_a_lost_lease_replaces_no_saved_data` and
`test_dirty_page_after_a_restart_needs_an_unchanged_file` in tests/kernel, and tests/kernel/test_late_reconnections.py.
