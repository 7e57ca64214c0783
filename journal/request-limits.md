# Slow requests and memory limits

All measurements are single runs on a shared 32-core host with a load average near 60. Stalls are the
longest echo of another client, and show orders of magnitude only.

## One blocked file stopped its connection

A connection stopped reading at 3 MiB (SMB) or 16 MiB (native) of requests in progress. Three reads of a
file that the storage blocked thus kept echoes, unlocks and cancels unread, until the desktop timed out
and lost every lock. A native `tree_connect` took the whole budget by design, and a `logoff` stopped
reading during its syncs, so that the client tried to resume and reported saved data as lost.

| Option | Result |
|---|---|
| A larger window | Rejected. It only moves the limit, and 16 MiB halved the copy rate ([smb-front-end.md](smb-front-end.md)) |
| Withhold credits | Rejected. The blocked file then takes the client's credits instead of our window |
| Slow requests leave the window | Necessary, but N blocked requests still pass at one window per 0.5 s |
| Also enlarge the window by the slow requests, and let a blocked handle's transfers bypass it | Chosen |

Interim responses return credits, so a client with gigabytes of dirty pages would send them all. Refusing
beyond a limit would turn merely slow storage into errors. So a handle's backlog of 128 MiB gives
backpressure while transfers complete, and refusals only after 2 s without one.

One node-wide list in order of start finds the slow requests, so a request costs two pointer updates
instead of a timer.

A blocking LOCK is an exception: the fault tests take its interim response for its queue position, and
so may other programs.

## Memory

Each session was limited, but not their sum: 600 sessions that request 64 MiB each and do not read could
hold 20 MiB each.

| Option | Result |
|---|---|
| A fixed quota per user | Rejected. With 30,000 users it is either useless or too small for one service account |
| A user may hold a multiple of what is free | Chosen. One user gets half of the memory, the next a quarter, and so on |

Input and output cannot be refused, since they already exist. So there are three levels: pacing,
refusal, and ending the session whose buffers still grow. Small requests and logons work until the last,
because an administrator often is the user who has filled the node.

With `memory_budget_mib = 1024` and one user:

| Load | Admitted | Peak resident memory |
|---|---|---|
| 600 sessions request 64 MiB each and do not read | 183 | 540 MiB |
| 1,500 connections each send all but one byte of a 2 MiB frame | 296 | 624 MiB |

The estimates are above the measured sizes on one node: 500,000 handles took 170 MiB more than an idle
node (357 bytes each), a million locks 134 MiB, and 163,840 waiting requests 434 MiB (2.8 KiB each).

## Large frames

The three levels ignored that a frame's input is allocated before its request can be refused. With many users, that input took the last free memory, and
[reset nearly every uploader](bugs/uploads-reset-connections.md).

| Option | Result |
|---|---|
| Reset only clients that have stalled in a frame | No bound on what arrives before the timeout |
| Discard the body of a request that will be refused | Its signature needs the whole frame |
| A fixed pool of input buffers, which the I/O threads share | Slow or stalled clients of one user would take all |
| The record loop admits each frame above 128 KiB, and its rest waits in the kernel | Chosen. It uses the users' accounts, and turns most refusals into delays |

Frames leave a quarter of the budget free, so that opens and reads are not refused beside uploads. Memory can stay full, as beside a blocked file, and a waiting frame
blocks its connection's echoes and unlocks. So one frame per 10 ms is admitted anyway, and its request runs or is refused. A user's incomplete frames of that kind are limited, or they
would take the whole budget. The limit is a sixteenth of it, because with a single frame [one stalled client blocked the user's others](bugs/stalled-frame-blocks-uploads.md). While the whole node lacks memory, that begins only after 5 s without progress. Without this delay, the 3 s from the start of an outage to the
end of the lease admitted 300 frames, and 194 of 800 writes were refused at a budget of 256 MiB.

## The largest requests

Each request type was sent at ten times its usual size or at its limit, to one node.

| Request | Longest stall | Change |
|---|---|---|
| A lock, unlock or transaction with a million empty elements, in 2 MiB | 138 to 193 ms, and 70 MiB | The fields are counted before parsing: 5 to 50 ms |
| 500 pipelined listings of 1,024 names of 200 characters | 640 to 1,063 ms | Four run at once instead of 64: 107 ms |
| Logoff or disconnect with 500,000 handles | 313 and 363 ms | The removal yields after 4,096: 36 and 252 ms. The cause of the 252 ms is unknown |
| Disconnect of 10 sessions with 16,384 waiters each | 493 ms | Cancellations yield after 256: 48 ms |
| Closing a handle with 880,000 locks | 424 ms | None |
| Paths, share names and cursors of 1.8 MB; 80,000 create contexts; 65,535 SMB lock elements; compounds of 128 | Up to 13 ms | None |
| 1,000 tree connects and disconnects beside 500,000 handles | 16 ms | Each disconnect had scanned all handles; they are now indexed by tree |

Reading on past slow requests had a consequence that was not foreseen. In the 1 to 2 s before a transfer
counts as blocked, one connection started a thousand one-byte reads of the blocked file. They took every
storage thread, and so blocked the other files after all. A file now has at most 32 transfers running.

## The file requests

Stat, open, list, mkdir, remove, link, rename, read, write and the ACL requests were sent to one node at their limits and at
up to ten times those, or as much as fits in a frame. The node had a data limit of 4 GiB, and other programs were running.
Each request beyond a limit was refused within 9 ms and without memory growth, except an ACL of 18,000 to 30,000 entries,
which took 35 to 107 ms and stalled others for up to 17 ms. These requests within the limits stalled others for over 10 ms:

| Request | Before directory records | With them |
|---|---|---|
| The first absent name in a directory of 1 million entries | 13 ms | 11 ms |
| The first page of its listing | 117 ms | Under 10 ms |
| 64 such pages, pipelined | 29 ms | 15 ms |
| An SMB pattern of 255 characters that matches none of them | 21 ms, and 4 s in all | 51 ms, and 8 s in all |
| 256 pipelined stats in the wrong case, 1,900 directories deep | 13 ms, and 5.7 s in all | 21 ms, and 0.1 s in all |
