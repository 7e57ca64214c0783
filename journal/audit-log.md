# The audit log

"Who deleted this file?" must have an answer on any node, also when the node that served the deletion is dead.
A save by Word or Excel makes two renames, a deletion and often a change of the DACL, so the log is on its path.

| Option | Cost | Verdict |
|---|---|---|
| The node's log on standard error | None, but it drops lines when it stalls, and is on one host | No |
| A persistent transaction per event | A synced write and a round to all nodes; the database holds 64 MiB | No |
| One file that all nodes append to | A cluster-wide lock; on CephFS, capabilities move with every write | No |
| A file per node, written before the response | One storage write per event: four more per save | No |
| A file per node, written in the background | A node makes at most 100 writes and one sync a second | Chosen |

The last can lose an acknowledged event in a crash, so the loss must be visible. A segment ends with a marker, and
a reader reports one without it whose writer is no longer a member. That needs a segment before the first event,
hence `node_start`. An idle log writes at once instead of after its interval, which keeps the usual window at one write.

Blocking requests while the log cannot be written was rejected: on full storage, users could not delete to make
room. Dropped events are counted instead.

The hooks are in the session layer, which has the user and the client, and sees both protocols. A deletion is
recorded when it is granted, not when the name disappears: that can be the close of another user's handle, or
the work of a node that has adopted the deletion of a dead one.

Retention by size lets whoever makes events displace older ones. A user who does is named in all of them. Failed and
anonymous logons name nobody, so they are limited to 1,000 a minute per node.

A query scans backwards in pages of 1 MiB, without an index. JSON is encoded in the storage job, so the record
thread only copies the strings.
