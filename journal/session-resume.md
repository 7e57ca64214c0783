# Resuming a session without losing or repeating a request

A reset must not cost a desktop its locks, and a repeated request must be applied once: a duplicate
shared lock leaks, and a duplicate unlock removes a second lock. These choices were reasoned, not
measured, except where a figure is given.

## What the server remembers

| Option | Verdict |
|---|---|
| SMB3's lock sequence numbers | Covers locks only; `CREATE`, rename and close need the same guarantee |
| The client acknowledges its lowest unanswered request ID | One lock that waits forever stops the acknowledgements, and the cache grows without bound |
| Retain every response | An idle session would keep its last megabytes of read data; the target is 64 KiB |
| **Number the responses that change something; acknowledge the latest; run reads again** | Chosen. TCP delivers a prefix in each direction, so two counters describe all that was received |

The log is one buffer, which holds a single response for a client that awaits each answer. A client
that never acknowledges is not refused: beyond 16 MiB the oldest responses go, and only a resume that
needs them fails.

## Three ways to release a live session by mistake

- **Closing the silent connection.** A paused node later reads the FIN as a logoff. The old
  connection stays open until a resume has succeeded.
- **Dropping the attempt instead.** When the node continues, it answers on the old connection and
  also accepts the resume; the client then closes what has just become the session's connection.
  Requiring clients to close attempts with a reset would work, but every client would have to get
  it right. Instead the server treats the close of a connection that has sent nothing since its resume
  as a reset.
- **Believing another node.** It does not have the session, but that proves nothing. The token names
  the session's incarnation and generation, so any node can answer from its own view, without a peer
  message: retry while that incarnation is a member or is not yet declared dead, and otherwise lost.

The first Python client started its next session on a random node. That node may not have seen the
new view, and would refuse a reopen because of the client's own lost handle. It now uses the node that
reported the loss.

## Backpressure

Counting every unanswered request deadlocks: 256 waiting locks would keep the unlock behind them from
being read. Waiters have their own limit. The count belongs to the session, because a client that
reconnects would otherwise start with a new allowance while its old requests still run.

## The Python client's threads

A reader thread is the simple design, but adds a thread wake-up to each call. Here the caller reads its
own response; a monitor thread polls for `POLLRDHUP` only, so responses do not wake it. On a shared,
loaded host (indicative only), an echo took 124 us, against 110 us for a bare `send` and `recv` of the
same frame from Python. Transfers ran at 230 to 430 MiB/s; the profile is spread over system calls,
TLS and copies into new `bytes` objects, with no single cost to remove.

## A disconnect does not sync

smbtorture's `smb2.read` failed with `DELETE_PENDING` in 3 of 20 runs. One test disconnects with a
written file open, and the next deletes and recreates it while the old handle's close is still syncing.

| Option | Result |
|---|---|
| Release first, then sync in the background | Not built. It needs descriptors without a handle, for data that nobody was told is saved |
| **No sync when no client receives the status** | Chosen: 0 failures in 60 runs. The next holder sees unsynced data, as after an unlock, and its own flush covers it |

The release still waits for the handle's I/O in progress, so a client that reconnected could meet its
old handle (`HandleOfADisconnectedClientRefusesNoOpen`).

| Option | Result |
|---|---|
| A logon waits for the user's disconnected sessions | Not built. One blocked write would keep the user from every file |
| Each open waits for the file's abandoned handles | Not built. Most sessions have the share's root open, with the same effect |
| A refusal asks all nodes for abandoned handles | Not built. A silent node would delay every refusal, and a disconnect can still be on its way |
| **A refused open waits for this node's abandoned handles of the file, and tries again** | Chosen |

Nothing orders a disconnect before a request through another node. A client that needs that logs off.
