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

Nothing can observe the client once the old node has stopped, or its public address is on another host.
The session then lasts for 10 minutes from the last report. That is a compromise between a paused client
and a dead one. Moving the TCP connection itself would remove it.
