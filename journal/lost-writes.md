# Writes that the storage loses, and reports once

## The problem

A CephFS pool reached its quota. The client repeated the one write that failed, its flush and close
succeeded, and 97 of 226 acknowledged blocks were gone. `ceph-fuse` had reported the failed writeback to
the close of a duplicate descriptor, which we took for an error of that write alone; `fsync` reported
nothing. Separately, a rename synced through a descriptor of its own and forgot the failure, so the
repeated rename replaced a good document with lost data.

## Which errors concern earlier writes

| Option | Verdict |
|---|---|
| Every failed write fails the handle | Safe, but a user who frees space after `DISK_FULL` could not go on |
| **The write and its publication are separate calls** | Chosen |

An error of the publication, a sync or a close fails the handle. An error of the write itself does not:
each earlier write was published, so none is left for it to report. The exception is a buffered write
that overlaps another in time, whose writeback error NFS can consume. Writes and syncs of one descriptor
exclude each other, or the sync could succeed and be answered while the write holds the only report.
Later, a failed write began to [verify the earlier ones](bugs/reopen-discards-loss.md).

## Who remembers

The renamer can be another handle, on another node, and a path-based rename has a new handle each time.

| Option | Verdict |
|---|---|
| In the renamer's handle | Forgotten by the next `rename` request |
| In the file's record | Right, but adds a field to every record, recovery and handover for a rare event |
| By inode, until a timeout | Refuses the rename of an unrelated file that reuses the number |
| **Each node announces its handles that have lost writes** | Ends exactly when the writer has been told, at its close |

The announcement also fails the other nodes' unsynced writers, since on one shared FUSE mount any `fsync`
can consume the error. Errors of a broken mount are excluded: one host's crash of `ceph-fuse` would
otherwise fail every writer of a shared database.
