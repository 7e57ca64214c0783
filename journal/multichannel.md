# Multichannel

## The problem

One connection is encrypted by one thread, which limits a client's large transfers. SMB 3 lets a session have
several. But a session lives on one node, a planned move takes one public address with its connections, and
every rule of the front end had assumed that a session and its connection end together.

## Where the channels go

| Option | Result |
|---|---|
| Any node | Rejected. Handles, leases and keys would be in several processes, or every request would be forwarded |
| Any address of the session's node | Rejected. Addresses move one at a time, so a session would be split |
| Only the address of the first connection, advertised as capable of RSS | Chosen. A move needs no new step |

The server's GUID was one per process. A client binds only connections with equal GUIDs, and could take two
addresses of one process for one server. So with multichannel it is a hash of the address.

All channels encrypt with the session's key. A nonce is the connection's move count, the channel's index and a
counter of 48 bits. The last index moves with the session, and none is used twice.

A binding is signed with a key that its connection's I/O thread does not have. The record loop verifies and signs
those messages itself, so no key is installed before the binding has succeeded.

## What a lost channel leaves

The end of a session used to clean up everything. The simplest rule, that a lost channel ends the session, would have
kept that, but would make four connections less reliable than one. So each leftover has a rule; docs/internals/smb.md
lists them. The simple rule remains in two cases:

- **During a move**, once the connection is frozen. Its waiting lock requests have been copied, and only that
  connection would continue them. The destination drops all connections of a session whose count is incomplete.
  Before the freeze, the move waits for the requests of lost channels too, which are in no list of connections.
- **For Linux.** Version 6.1 sends no replays, but it increments the channel sequence, so its writes in flight on
  the other channels would be refused.

| How a break survives | Result |
|---|---|
| Send it on every channel | Rejected. A late copy can follow a new grant, and smbtorture counts the breaks |
| Keep it until TCP has acknowledged it | Rejected. That is more state to move |
| Repeat each lease's last break at the loss | Chosen. The lease table has it already, also after a move |

A silent connection is closed after 60 s, which is longer than a break's 35 s. So a break shortens that to 5 s, but only on
a connection that all its sessions can do without. A short timeout on every channel could end all of them at once.

## Linux gets no caching

From its source: Linux acknowledges a break of write caching without waiting for its writes. On one connection they precede the
acknowledgement. On several, another client could open the file first. It also relies on the order of breaks and responses for
directories and reopened files. So a mount with `multichannel` gets leases without caching; no other mount announces the capability.

In 50 resets of one channel under a program's writes and reads, the mount always reconnected, and returned no wrong data. One write failed with
`ECONNABORTED`, which the client returns when it sends into a reset socket. The longest pause was 6.3 s.

## What it gains and costs

All runs shared a host of 32 cores whose load average was 35 to 55, so the rates are lower bounds and the latencies mean little.
The two variants alternated.

`godwit-smb-load write` and `read` with `--clients N --channels N`: one encrypted session and one file on tmpfs, through one node, with
a thread and four requests of 1 MiB per channel. In MiB/s, of six runs:

| Channels | Write | Read |
|--:|--:|--:|
| 1 | 698, 809, 866, 916, 991, 1,055 | 629, 688, 694, 767, 880, 916 |
| 4 | 1,000, 1,667, 1,986, 2,071, 2,134, 2,396 | 1,048, 1,342, 1,383, 1,454, 2,140, 3,435 |

The headline's `office-peak` (6 nodes, 7,500 desktops, 37,500 requests/s) on tmpfs, with `io_thread_count=2`. A temporary patch made each desktop bind
three further channels, which stayed idle. Every run served the whole rate.

| Channels per desktop | Processor time per request, us | Memory of the nodes, MiB | Open p99, ms |
|--:|--:|--:|--:|
| 1, with the setting off | 221, 219, 212 | 809, 829, 748 | 27, 62, 45 |
| 4 | 222, 210, 198 | 1,022, 981, 1,025 | 23, 69, 107 |

So a channel takes about 10 KiB and a descriptor, and no measurable processor time. The runs cannot show a change of 3% in latency, and
the pause of a move with four times the sockets was not timed. A first series showed no cost in memory either: its patch had missed the first logon.

It is off by default. An office's requests gain nothing from it, a node would hold four times the connections, and its main
client, Windows, is untested. A node refuses bindings above half of its connection limit, so that extra channels never keep
a desktop out after another node's failure.

## smbtorture

With version 4.25, every test of multichannel, binding and replay that Samba passes with the same options passes. Two that bind with another client GUID
fail, deliberately, because that GUID is part of each lease key. The `-windows` variants of the replay tests expect other statuses than the specification.

Six tests that block a connection ran with version 4.17 and iptables. `oplocks.test3_specification`, `leases.test4` and two
of `dhv2-pending3` pass. `oplocks.test2` expects no repeated break, and `leases.test2` one more break than arrives.
