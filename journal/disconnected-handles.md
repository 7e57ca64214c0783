# A disconnected handle stays in its record

## Problem

Three losses had one cause. A colleague's refused open, a colleague's read of a locked file, or a look for `Zone.Identifier` reduced a lease, and the
next disconnection closed the handle. After a planned restart a second writer then got a file that its editor had open with deny-write.

[The first design](durable-handles.md) moved a handle by closing and reopening it, with its unbroken lease as the proof that nothing had
conflicted meanwhile. So a handle was only as durable as its lease. [Retention](bugs/restart-releases-smb-locks.md) then added a second mechanism, for
forced drains only: sessions without a client, which moved locked handles but not leases. A third, the awaited lease with a pinned path, covered locks under write caching.
Each had its own copy of the handle's fields, and its own reconnection.

## Options

| Option | Result |
|---|---|
| Retain more kinds of handle | A fourth list of cases. A reset would still lose them |
| Put every disconnected handle in a session without a client, and teach the handover leases | One protocol. But its rounds are serial, probe every master, and stop while any claim of the node is delayed; a reconnection would wait behind a busy native session. A lease can span sessions, and a blocked file would delay the others of its session |
| Keep the handle open, and move each lease's handles by the handover's own `Adopt` | Chosen |

The handle's entries never leave the record, so it needs no proof, and its lease is no longer a precondition. That also settles what to do when the
lease cannot follow: without write caching it can simply end, and the reconnection tells the client. With write caching no other client has the file open, so nothing can conflict.

`HandleState` is now the one form of a handle for a session's move, a disconnected handle's move and a backup. `Session` and `HandleMover` differ only in who starts
the steps. A move of whole SMB sessions needs `CanImportLease`, `ImportLease` and `AdoptCaching` before its commit. `FileLease`'s state during a break is not serialized yet:
a disconnection withdraws or ends the break instead.

## How long, and against whom

| Rule | Why not |
|---|---|
| Enforce every handle for its timeout | A laptop that sleeps would block a file for 60 s that it has only cached. Windows closes such a handle at the break, and smbtorture's `durable-open.open2-lease` expects that |
| Close it at the first conflict, lease or not | The master would have to tell an origin of each refusal. And a lock that ends when somebody wants it is no lock |
| Close at a break only what may be merely cached; enforce the rest for 14 s | Chosen. 14 s is what a dead node's locks can last |

At first a locked handle with write caching counted as merely cached, because its lease shows every conflict. An independent check (by a model) found that a colleague's open then took
the lock in 8 of 34 resets. A lock proves that a program uses the handle, so it now has the grace period too.

A crash is different: a dead node's locks must end within 15 s and delay no waiter, so a restored handle still yields to every conflict, and still needs a lease to
see one. Placeholders remain for that alone. A lease with write caching but no handle caching sees every open, so it now has a backup too.

A handle with a deletion of its own still closes with a lost connection. Its client may give up, open the name again and save, and the deletion would follow 14 s later.

## Differences from Samba and Windows

| Case | They | Godwit |
|---|---|---|
| A locked handle without write caching loses its connection (`durable-v2-open.lock-noW-lease`) | Samba refuses the reconnection | Restores it, as MS-SMB2 3.3.7.1 says |
| A durable handle has lost its handle caching | Close it with its connection | Keeps it for 14 s. If its client never reconnects, its own next open can be refused for that time |
| A handle with delete-on-close loses its connection (`durable-open.delete_on_close2`) | Keep it | Closes it, as before |

With smbtorture 4.25, only the two `lock-noW-lease` tests have changed from a pass to a failure. `lock.replay_broken_windows` and `durable-v2-open.app-instance` now pass.
Some of the `open-oplock` and `open-lease` tests get less caching than they expect, at random: 8 failures in five runs before, and 11 after. The cause is not traced.

## A stop waits for the locks that cannot move

The lock of a handle that was never durable ended 5 s into a stop, and a native session's after 30 s beside a failing fence. No timeout can be right here, so a stop now
has none while such a lock exists; only `--force` or SIGINT releases one. A stop can therefore last for hours, which needed two more changes. New lock requests are held back for only 5 s
of every 20, and a public address that SMB sessions keep on the node accepts further logons.

A stop of all nodes waits for no lock. A node must remember that it has seen one, because another can restart at once, which the fault test `restart-all` showed.

A stop does not wait for share modes. Programs hold those for as long as a document is open, so it would rarely end. They need the move of connections.

## Evidence

The simulator's caching clients now read each other's locked ranges, and demand a reconnection wherever no conflict, timeout or node's exit explains a refusal: 3,000 seeds
had 6,293 such reconnections, 9,186 moves, and 886 reads that a disconnected handle's lock refused. `check_promises.py --seed 501 --duration 100` restored 240 handles, and refused 105: 47 were
never durable, 45 lost a node, and 13 met a conflict.

That demand found a race in 3 of 1,500 seeds. An imported claim has no locks until its adoption, so a break that reached the new node first closed the handle as merely cached.
