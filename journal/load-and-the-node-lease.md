# Load and the node's lease

A node that cannot renew its lease is evicted, and all of its clients lose their locks. A renewal needs a descriptor and a round trip to the storage, so no client may take the
last of either.

## The storage

A storage client sends all requests through one link. 768 threads with 1 MiB each put 25 s of data before a renewal at 250 Mbit/s. `TransferWindow` bounds the bytes of large
reads and writes on network storage, and each renewal adjusts it:

| The renewal took | The window becomes |
|---|---|
| At most 50 ms more than the latest one without transfers, or with the smallest window | Twice the peak use, and at least 16 MiB after a few renewals |
| Longer | Half as large, but at least 2 MiB |

A transfer that a whole renewal has overtaken no longer counts, so a blocked file cannot fill the window.

| Option | Result |
|---|---|
| A fixed bound | It limits the throughput of a fast link with a long round trip, and one blocked file takes all of it |
| Control by the transfers' own latency | A file that the storage withholds looks like congestion |
| Control by the renewal's latency | Chosen. It measures what is to be protected. Blocked transfers delay others by a few renewals |

## Descriptors

Share roots, probes of native clients and witness connections had no budget, and used up the reserve. They now count as connections, in `ConnectionRegistry`. Each kind may hold
as many as are still free, so it leaves at least half to the connections. Since connections without a session can take all, each kind always gets 1/64.

A fixed part for each kind would refuse a site with many shares and few clients, which worked before.

## Exits

An exit must not need a storage call per open file. It syncs only descriptors with unsynced changes, 64 at a time, and closes its files likewise. After a kill, the kernel closes the descriptors one by one, and
releases the lease file's lock last. `ExitMarker` shows the peers that the threads have ended before that.

| Option for a killed process | Result |
|---|---|
| Fewer cached descriptors on FUSE | Every reopen costs calls, and any bound fails at some latency |
| A helper process that shares the descriptor table, and closes it concurrently | A supervisor kills it too, and `execve` unshares the table |
| A lock that the first close releases | Chosen. It counts only after the lease's end, and not if the process was killed between a write that the storage may buffer and its flush, because [a remaining close would apply that write](bugs/killed-node-flushes-after-its-proof.md) |
