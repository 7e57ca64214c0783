# Leases, proof of death and fencing on network storage

**Problem.** Release 0.1.0 had been tested on one kernel and on MooseFS. On CephFS it failed in four ways:

| Observation | Cause |
|---|---|
| A fenced node granted an exclusive lock for 15 s after another node had | A renewal looked up the next log entry, and ceph-fuse answered "absent" from its cache |
| A dead node's write overwrote flushed data | A free lock was proof of death, but the kernel's client sends a killed writer's request later. `storage` fencing assumed a fence that no file system performs within 3.5 s |
| A clone of a host declared the running original dead | A new boot ID was proof of a reboot |
| A silent host's locks were released after 64-69 s | Its capabilities blocked the eviction's log entry, and the agent waited for that entry |

`tests/model/fencing.pml` checks the rules that replaced those, and fails without any one of 15.

## Decisions

- **A revocation in the lease file** replaces the log read. A renewal then needs no name lookup, so neither a
  cache nor a blocked log affects it. On a local file system the file stays buffered: all nodes share that
  cache, and a sync per renewal would tie the lease to the disk's queue.
- **Heartbeats announce the counter**, so each is sent by a renewal. Without that, the lease's end would count
  from the first read after the fence, which CephFS blocks: about 8 s instead of 4 s.
- **A reader keeps the other node's lease file open.** A lookup makes the metadata server recall the writer's
  capabilities. A reader that failed at that moment would block the writer's renewals, and nobody could fence it.
- **A reboot counts as the agent, not as proof.** Requiring the agent would, after a power loss of the whole site,
  have the first host power off the others. What remains uncovered is a clone with the same firmware UUID whose
  original has lost its lock and has a write in flight.
- **A node verifies its own mounts**, not a peer. The name includes the Ceph cluster's ID, which the fencing
  agent compares with its own, so a wrong name still never counts as fenced. That saves a step of admission, and
  also works for the first node.
- **Mounts are fixed for an incarnation**, and a share on another one is refused. Recording a mount at its
  first use would cost a view per node and mount, and the supervisor needs the list anyway.
- **The agent does not use `client evict`**, whose blocklist entry lasts an hour. `osd blocklist add` returns when
  the monitors know, so the agent polls every OSD and metadata server. That needs `allow *` on both.
  `ceph_start_reclaim` needs only a mount's key, but its entry also expires, and its `ENOENT` proves nothing.
- **A view states that the evicted nodes' leases have ended**, and persistent commits resume in it. The master appends it
  only 1.5 s after the eviction, so a working agent's failover usually has no further view.

## What the tests found

- **A fenced daemon could not exit**, in two of about ten runs: it logged its exit, and the process remained, so no
  supervisor would have restarted it. The agent now outlives the daemon and aborts the FUSE connection.
  With ceph-fuse stopped, a killed daemon now exits too.
- **The remount did nothing under systemd**, although its test passed: even a command with the `+` prefix gets its own
  mount namespace. Running the real unit showed it.
- **`godwit cluster stop` left no proof**, because SIGINT exited at once and had relied on the free lock.
- **After a crash of all daemons**, none could join under `command`, because none may fence its own host. They now
  take turns to fence another's predecessor.
- **Hosts return from an outage at different times.** Seven seconds after a 20 s partition from the storage, two of four
  nodes were still suspended, and 3 s of that would have evicted them. The tolerance now grows with the outage.
- **A stalled eviction landed 11 s after its target had recovered**, in the simulator. Any member that regains its lease
  now appends a state, as only the master did.
- **Packet loss.** With one failed link, the tie went to the master or the lower ID. Counting each node's links with a
  late heartbeat left 2 of 240 seeds that evicted a healthy node: the lossy node suspected one peer while the other was
  merely silent, and did not count itself outnumbered. With that corrected, 2,000 seeds pass.

The first of [two runs on separate hosts](fault-runs-0.2.md#separate-hosts) had three stale names, with hard links in
use, and one stale read, whose cause was then corrected. The second had the reverted times and the late answers.

## Left as it is

A node that loses packets stays a member until a link is silent for 3 s, which took 7 and 17 s at 45% loss. Evicting it for
late heartbeats alone would also evict nodes that are only overloaded.

A silent client that is no member blocks the cluster directory for Ceph's 60 s, because no view names it.
