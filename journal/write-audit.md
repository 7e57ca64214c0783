# The audit of writes, and blocked names

## Problem

After a user had overwritten 3,000 files, the audit log had only the logon.

## When to record

| Option | Result |
|---|---|
| At the close of a modified handle | One event with no cost in a write. But a handle that stays open, or whose node dies, has none |
| At each open for writing | Office programs open for writing what they only read |
| At a handle's first change | Chosen. Later writes cost one comparison |

The flag is in the session's handle table, and does not move. So a moved or reconnected handle gets a second event,
in the log of its new node. That is wanted after a crash, which can lose the first.

The event is built before the change, because a pipelined close can remove the handle meanwhile. The flag is set after
it: if it were set first, a failed write would hide a concurrent one that succeeds. `Handle::is_modified` was the
first idea for the flag, but named streams and attributes do not set it.

## Cost

Other events are written at once, in a job of their own if the log is idle. For these, that would add a storage call
to most saves. They wait for the next sync instead, so a node makes one write and one sync a second for all of them.
No row of `budget_test` changed. Building, queuing and formatting an event took 6.0 to 7.4 us of processor time on
simulated storage, in three runs of 5,000. Under 5% of `office-peak`'s requests are writes or creates, so that is at most
0.4 us per request. The headline was not timed with and without them. An attempt to compare two daemons failed: their
polling varied by far more than the difference.

## A rate of changes

Each node counts a user's events in windows of a minute. A cluster-wide count would need messages, and a desktop has
one connection. There is no default limit, since copying a project's 3,000 files looks the same as encrypting them.

## Blocked names

The check is in the two functions that authorize a new name, so it covers every protocol, and an existing file stays
usable. Published lists have thousands of patterns, so a comparison of each one's literal suffix precedes the matcher.
A handle's backup omits the list, which can have 64 KiB: a rename uses the session's current tree anyway.
