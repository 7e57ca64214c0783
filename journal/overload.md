# A slow node is not a failed node

All figures are from single runs on a heavily shared 32-core host.

## The problem

`thousand-processes` starts 976 client processes at once, on the nodes' cores. Record loops were
reported stuck 18 s after the cluster had formed. In 78 s there were 24 restarts, 137,000 sockets, and
no recovery; 140 client processes had finished their logons after 45 s. The logs showed a cycle:

1. A record loop that waited for a processor counted as stuck after 2 s, and heartbeats stopped.
2. Its late acknowledgements made peers replace the link after 3 s. The new handshake queued behind
   those of clients, so after 6 s the link counted as a partition.
3. Each eviction added clients to the other nodes.
4. After 2 s of silence a client began two more TLS handshakes, and restarted them every 2 s. The
   clients' cryptography was the largest entry in the profile.

A wrong guess was that scrypt, which runs at low priority, delayed the logons. They use one HMAC.

## Options

| Option | Result |
|---|---|
| Start the clients gradually | Done at first. It changes the test, not the product |
| Longer timeouts | Not tried: every real failure would pay for it |
| A higher scheduling priority | Needs privilege, and does nothing for a node that its own clients overload. The systemd unit sets `Nice=-10`; the tests do not |
| Count TCP's acknowledgements as a link's progress | Not tried: it would miss a proxy that discards data, which a test covers |
| Break each step of the cycle | Chosen |

- The control loop samples the record thread's state and processor time. Time in the run queue does
  not count toward the 2 s, so a loop that blocks or spins is found as quickly as before.
- Heartbeats announce overload, which multiplies the timeouts of links and recovery steps by 5.
- Peers' handshakes precede clients'.
- The C++ client keeps an attempt whose TCP connection succeeded, and waits 8 s instead of 2 s for a
  node that has just been slow. If that node then loses power, the client notices up to 6 s later.

The changes were made together, so their separate gains are unknown. `starved-record-loop` tests the
first two.

## Results

| Cores | Sessions | Evictions without a fault | Result |
|---|---|---|---|
| 32 | 36,000 | 0 | 8 opens took over 15 s, because of the convoy below |
| 12 | 36,000 | 0 | Passed, after its fix; the longest request took 9.5 s |
| 4 | 36,000 | 0 in 90 s of overload | Failed on deadlines: 3,380 logons timed out after 60 s. No wrong answer |

**The convoy.** About 20 clients found a file absent and queued for its name lock. Each then held the
lock for about 1 s of slow round trips, only to find that the file existed. An open now tries the
exclusive lock without waiting. If that fails, it waits for a shared one, which all losers get
together, and it takes the exclusive one only if the name is still absent.

## Clients that send too much

**Pipelining.** A connection started every request of a 256 KiB read, about 30,000, in one iteration.
The budget of 256 did not help, because it counts requests in progress, and these complete at once. A
connection now yields after 32. One client pipelined without limit while another, on the same node,
locked and unlocked. Two runs each; the second of the new ones includes other speed work:

| Pipelined request | The other's median before, ms | After | Pipelined 1,000/s before | After |
|---|---|---|---|---|
| Echo | 61, 44 | 0.3, 0.25 | 1,645, 2,493 | 1,204, 1,676 |
| Stat | 2.7, 1.9 | 0.6, 0.55 | 183, 249 | 192, 316 |
| List of 50 names | 1.8, 3.3 | 2.7, 4.6 | 14, 13 | 14, 24 |

Listings did not improve: the quota counts requests, not their cost. The node's memory grew by 1 MiB
at most. A client that reads nothing is stopped by flow control, over both protocols
(`test_overload.py`).

**Saturation.** Three nodes with 3,750 `office-peak` clients were offered 200,000 requests/s for 8 s and
answered 73,000. The slowest client got 133 answers and the mean was 255, which includes the
variance of the clients' Poisson schedules. No node exceeded 22 MiB, and none was evicted. One run.

**The largest requests.** A lock or unlock of 16,384 ranges occupies the loop for 14 to 112 ms. Closing
a handle with the permitted 16,384 waiters cost the client its connection, because every removal made
a pass over the queue: an estimated 4 s, and a loop counts as stuck after 2. The table now records one
blocker of each waiter, and makes the pass only when one of those is removed (0.6-0.8 s), and it finds
waiters by ID (0.1 s). It is still quadratic if each of many releases removes the current blocker of
many waiters.

## An unexplained stall

`godwit-bench run failover` with a kill and then a pause on one cluster once stalled requests for
30 s: 24 nodes, `migration=always`, a load average of about 200, and no logs. It did not recur after
these changes. The same sequence gave stalls of 3.0 and 6.3 s at a load average of 90, where the host
served only about 100,000 of the 150,000 offered requests per second. On 6 nodes with 20,000 per
second it gave 0.1 and 3.2 s, twice. Overload is the likely cause, but that is not proven.

The same sequence, twice, on 8 cores and with logs, gave stalls of 16.4 to 18.6 s. The cluster served 5,600
to 14,600 of the 150,000 offered requests per second, and the median open took 7.7 to 9.2 s. Every recovery
took under 0.2 s on the node examined, and only the failed nodes were evicted. So queueing alone produces stalls
of this order.

A search for a 30 s timer in that version found no cause either. The timeouts of links and recovery steps
reach 30 s under overload, but only since the changes above. Opens and locks do not wait for a commit step,
a hook or a shutdown. A lost wake-up in the storage pool would last until a thread's idle timeout of 30 s, but
each thread has its own condition variable, and its flag is set under the mutex. The stall remains unexplained.

## An eviction of a starved node

`starved-record-loop` still failed at times, because of a [priority inversion](priority-inversion.md).

## Why `thousand-processes` collapsed on few cores

On 6 cores the report said that 28,830 of 36,000 clients had lost their sessions without a fault. The guesses were liveness probes,
reconnections and the resume timeout. A run on 8 cores, shared with compilers, showed three separate things.

| Finding | Evidence |
|---|---|
| Most of those losses were the runner's own | It gave up after 30 s and killed the recorders, and the checker counted every session without a logoff. Of 16,137 reported, 19 had really been lost. The runner now records that kill |
| The collapse was the client library's probe port | Logons fell from 16,000 in the first 10 s to 300 per 10 s. Without any reconnection it still collapsed. In the profile, 45% of all time was `bind()` in the clients: each connection bound a port, 30,000 exceed the 28,232 ephemeral ones, and the kernel scans the whole range |
| The real losses were timeouts that ran against a slow node | A client gave up after 60 s although its connection was intact, and closed it. Or its resume replaced that connection, it dropped the attempt, and the next one waited in the queue of handshakes beyond the node's timeouts |

**The port.** The C++ client now has one listener per event loop. [Earlier](paused-clients.md) that was rejected because a running process must accept and close
the probes, which an event loop does in one line. Turning the port off in the recorder would have hidden the same collapse of a terminal server.

**Telling slow from dead.** A liveness probe must be answered outside the node's backlog.

| Option | Verdict |
|---|---|
| Answer echoes on the I/O loop | That thread is starved with the others |
| A UDP responder on the control loop | A new port, and unauthenticated input on the loop that sends heartbeats. Not built |
| **TCP's own acknowledgements** | Chosen. The kernel answers however slow the process is, and the kill timer resets the connections of a paused one before it is declared dead. It replaces the guess from an earlier slow answer |

Acknowledgements prove nothing behind a proxy, or for a process that the storage keeps from exiting. So a client still tries to resume after 8 s. The first version
then never gave up while the node's kernel accepted connections, and a test hung on an evicted node with a blocked write. The other nodes now report the eviction.

**The node's timeouts.** The resume timeout ran at a sixth of its rate under lag, which is wrong for any lag that is long enough, and the 20 s for a logon ignored lag.
Both now await eight rounds of a probe through the handshake queue and the I/O loops when they expire. That has no threshold, and takes microseconds on an idle node.

| Cores | Version | Result, seed 41001 |
|---|---|---|
| 8, shared | Before | Not ready after 30 s; 5,799 logons timed out; 19 sessions lost |
| 8, shared | Without reconnections only | Not ready after 30 s |
| 8, shared | The changes above | Two runs, no session lost: 45 opens took 15 to 15.8 s; and, with about half of those cores taken by others, not ready after 30 s |
| 8, with priority over the other work | The changes above | Passed. The longest request during the logons took 14.0 s, so the margin is small: the clients take half of the cores, and handshakes do not yield to requests |

### A second collapse, on 4 cores

On 4 cores no session was lost before the runner gave up, which proved little. With its 30 s raised to 240 s for the experiment, the cluster collapsed after 90 s to
100 requests per second, and 334 sessions were lost. No profile of that run exists. By reading, a fixed 8 s of silence is the cause: once answers take that long, every
session begins two handshakes in each period, and a resume that it then drops resets its connection. So removing the guess from an earlier slow answer was a mistake.

| Change of the C++ client | Result on 4 cores |
|---|---|
| The timeout is at least eight times the longest recent silence, and echoes stop after three unanswered ones | 115 of 976 processes were ready after 90 s. About a quarter of the time went to 30,000 separate wake-ups per second, one for each session's timer |
| Those timers also share a grid of 250 ms | All were ready within the first 80 s, in two runs. Only the two failed nodes were evicted. The second run was examined: sessions ended only with those nodes or their addresses. Both runs failed on deadlines, and on the clients that had not logged off 50 s after the end |

On 8 cores, with priority, the unchanged scenario then passed in 85 s instead of 134 s, and its longest request took 10.1 s. The Python client, which has one session per process, keeps the fixed 8 s.
The timeouts of links and recovery steps are still only five times as long under overload. No run reached them.
