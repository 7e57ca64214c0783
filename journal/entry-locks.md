# Entry locks and a dead node's changes

**Status: modelled, not built.** The server still has the name locks and claims of `directory-records.md`.

## The problem

A lookup locks nothing, so each change verifies its lookup and retries. And a dead node's name locks end
before its changes are repaired, so every node delays all requests by path while it lists the intents. The
plan gives each directory entry a lock in its directory's record, whose grant carries the entry's value.
What remained open was who holds a dead node's exclusive locks until its intents are replayed.

## Options

| Option | Verdict |
|---|---|
| The locks pass to a survivor, which replays the log and releases them (the first plan) | Needs a rule for each way in which the heir is unknown or lost: the bucket moves between the death and the inheritance, the heir dies in the replay, the master died too, all nodes died. The last two need the log to be read before any grant anyway. Rejected on paper |
| The view that declares a node dead names an heir, and a second view retires the node | One place, but a replay on a blocked volume keeps all of that node's bounds, and no epoch commits. A silent heir must be fenced before the next can start. Rejected on paper |
| **The log is the dead node's last report** (chosen) | A takeover already waits for each node's report or bounds. A master reads the dead node's log, drops its locks, and marks the entries of unfinished intents as *in doubt*. That is a fourth value of a grant. Whoever next holds the entry exclusively replays the intent, so the ordinary locks and fences order the replays. One failure, several, and a crash of all nodes are the same case |

## The rules

Each has a mutation in `tests/model/entry_locks.pml`.

1. An intent is durable before the first call, and its end before the release.
2. A dead node's shared locks end at its death. Its exclusive locks and bounds end when the master has read
   its log, which it reads only after the fence.
3. After a takeover, a master grants nothing until it has each node's report, complete bounds, or log.
4. The mark survives a takeover, and ends only with a release that returns a value. A holder that dies in the
   replay thus leaves it.
5. The mark can be outdated, because every node reads the log once and only one master sees the release. So a
   holder reads the intent again under its lock, and ends it durably before it changes the entry.
6. A replay needs the exclusive lock. An open that gets the mark releases its shared lock and asks again.
7. An exclusive grant and a takeover discard the value. A release that was sent before a takeover is dropped,
   also if the bucket has returned.
8. A master registers its own clients' locks with its witness, and ends the registration with the lock.
   A registration that stays while idle, as those of file records do for 5 to 10 s, lets a silent master delay
   changes of a name that it no longer uses.

## Results

These searches are exhaustive and found no violation. *In doubt* starts after a death between two calls.

| Requests | Failures | Moves | Start | States, millions |
|--:|--:|--:|---|--:|
| 2 | 1 | 0 | Idle | 2.0 |
| 2 | 0 | 2 | Idle | 14.3 |
| 2 | 2 | 1 | In doubt | 15.2 |
| 3 | 1 | 2 | In doubt | 13.7 |

Two failures from an idle start did not complete in 24 GB (109 million states, no violation), and a failure with a move was stopped
unfinished. The last three rows predate two assertions that were added later.

## Wrong guesses

- A replay under a shared lock passed at first, because the model's replay was one idempotent call. A real one
  can also undo the change after errors, and two that choose differently remove both names. The model now
  forbids overlapping replays.
- With two requests, a release before the intent's end passed. The loss takes three: the rename, a later change, and
  the request that triggers the replay (7.2 million states). The check in CI is the stronger invariant, that no
  change starts beside an unfinished intent.

## The earlier model's faults

An earlier form of name claims had nine rules, each found by a counterexample.

| Rule | Here |
|---|---|
| The storage caches no names | Still assumed, and tested when a node joins |
| The requester makes the call, and its locks last until its fence | Rules 2 and 3 |
| An open keeps its lock until it is granted; none stays on an absent name | A lock ends with its request. Rule 8 and the check beside an idle node |
| Writes claim the entry, and only a sole writer's value is stored; an overlapping read is not cached; a move discards values and a peer confirms the master's own reads | Unchanged, in `directory.pml`. A release must not store a value while the entry has a writer |
| Holders learn a new name before the call | Unchanged, in the file's record |
| Handles and requests count on their path, and a recall refuses | Not modelled |
| Names are locked in key order, and a long wait holds none | Not modelled: the model has one entry. A replay locks all of its intent's entries in that order, so a holder that gets the mark releases first |

## What the model does not show

- It has one entry, a total order of epochs, no return of an absent node and no commit of an epoch;
  `takeover.pml` and `unbounded.pml` have those. A commit must not drop a dead node's bounds at a master that has not read its log.
- A deletion that is acknowledged before the last close has an intent but no entry lock. Its mark can arrive
  while a live node holds the entry, so rule 4 must then count only releases of grants that carried the mark.
- A stat takes no lock. It can see the state between two calls, which matters where the first call removes
  the target, as a replacement on NFS does. Such a stat must confirm an absence with the master.
- The storage can undo a dead node's unsynced calls, so the values that it returned must be discarded, as today.
