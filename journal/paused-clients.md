# A paused client is not a vanished one

## A closed receive window

`TCP_USER_TIMEOUT` ended the connection of a vanished host after 60 s. It also counts while the peer
answers every probe with a zero window, so a client that paused during a large read lost its locks.

| Option | Result |
|---|---|
| Remove the option | With unacknowledged output, a vanished host keeps its locks for about 15 minutes |
| Send only what the peer's window allows, so that keepalive applies | Not tried: no event reports that the window has opened |
| Keepalive when idle; otherwise poll `TCP_INFO` for three unanswered probes and 60 s without an ACK | Chosen |

The kernel doubles the interval of window probes up to 120 s. `TCP_RTO_MAX_MS` limits that to 10 s from
Linux 6.15 on. On older kernels, a host that vanishes after a long pause is noticed within 6 minutes.
Peers keep the old option: for them a pause is a failure.

## A planned move

The old node closed the connection 50 ms after its notice, and the new one waited 60 s for the client.

| Option | Result |
|---|---|
| Do not move a session whose client does not answer | One suspended process would block every drain |
| The new node waits forever | A client that is killed while paused would keep its locks forever |
| The new node probes the client's host | That shows the host, not the process |
| The old node keeps the connection, and reports its state to all members | Chosen |

The reports go to all members because the session can move again. They carry the connection's client
address, so a report about an earlier connection has no effect.

## After the old node has stopped

Nothing could observe the client once the old node had stopped, or its public address was on another host. The
session then lasted for 10 minutes from the last report, so a client in a debugger lost its locks to a rolling
restart.

| Option | Result |
|---|---|
| Keep the session while the client's host answers | A client that exits during a move would keep its locks until an administrator closes it |
| Keep it until a request conflicts | It still loses the lock exactly when that matters |
| A standby connection to a second node | A rolling restart stops that node too |
| Move the TCP connection | It needs privileges and a public address, and the fixed address stops with its node |
| One listening port per client process | A running process must then accept and close the probes, or a session that it has dropped would last forever. Python would need a thread |
| One listening port per connection, which never accepts | Chosen. It ends exactly when the connection would have |

The probe starts only when the 10 minutes are over, so an ordinary move makes none. It costs a client a descriptor
and a port; the load generator turns it off, because one host has about 28,000 ports. Where a firewall blocks the
probe, the 10 minutes remain.

## Behind a firewall

Those 10 minutes ended a paused client's locks without any evidence. A blocked probe and a vanished client look alike, as a reset or as silence.

| Option | Result |
|---|---|
| Never expire after a failed probe | A laptop that was closed just before a restart would keep its locks forever, also without a firewall |
| Probe at the move | Too late for that laptop |
| Remember the reachable hosts | Firewalls also decide by program |
| Test each session's port once, 5 s after its logon | Chosen. One TCP connection per session, and none for a short command |

A failed probe now counts only after a successful test. Otherwise the session stays, and the log names it. That includes a client that vanishes
within 5 s of its logon while its node stops.
