# Entry locks and a dead node's changes

## The problem

A lookup locks nothing, so each change verifies its lookup and retries. And a dead node's name locks end
before its changes are repaired, so every node delays all requests by path while it lists the intents. The
plan gives each directory entry a lock in its directory's record, whose grant carries the entry's value.
What remained open was who holds a dead node's exclusive locks until its intents are replayed.

## Where the locks are

| Option | Verdict |
|---|---|
| A range lock in a record of the file protocol, beside a claim in the directory's record | No new lock table. But the value and the lock would travel in two streams of messages, so a grant after a wait has an outdated value. A scope has eight ranges, so a silent node with nine names would delay its whole directory. And a takeover restores only hashes, while a listing needs the spelling of a name that is being created. Rejected on paper |
| **A table at the directory's master, under the file protocol's markers, bounds and registrations** (chosen) | One message has the locks, the claims and the lookups. In a bound, an entry is a key of its own, so `BoundTable` is unchanged. `Recovery` calls one listener, which replaced the directories' own markers (125 lines). The table and its client are about 520 lines |

A waiter is no claim: after a takeover its origin asks again, since nothing promises an order of name changes. So entry
locks need no queue positions, hand-offs or withheld grants. A master simply passes over the waiters of a node that is not active.

A request that waits for an absent node is *stalled*, and later requests pass it. With a strict queue, one silent node's
open would delay a rename, and that rename every open of both its names.

Each request has its own lock, also where 800 opens of a node ask for one name. The plan was one shared lock for each node.
But a value is current only at its grant: a write or a change of permissions takes a claim, and no lock.

The plan also had no message for a directory whose master is the requester. That contradicts rule 8, so it costs the round trip to
the witness, as a lookup there always has.

## Who holds a dead node's entries

| Option | Verdict |
|---|---|
| The locks pass to a survivor, which replays the log and releases them (the first plan) | Needs a rule for each way in which the heir is unknown or lost: the bucket moves between the death and the inheritance, the heir dies in the replay, the master died too, all nodes died. The last two need the log to be read before any grant anyway. Rejected on paper |
| The view that declares a node dead names an heir, and a second view retires the node | One place, but a replay on a blocked volume keeps all of that node's bounds, and no epoch commits. A silent heir must be fenced before the next can start. Rejected on paper |
| The log is the dead node's last report: a master reads it, drops that node's locks, and marks the entries of unfinished intents as *in doubt* | Modelled, and correct for changes under a lock. But a deletion that is acknowledged before the last close has an intent and no lock, and its share mode ends at the death. So after each death every grant would have to wait for the log anyway, and an open would have to check again after its file's grant, where no directory's master is involved. The marks also need rules for takeovers and releases |
| **The holder checks** (chosen) | Every node reads the logs in any case, and a grant arrives only with its master's view. So the holder knows of each death that has freed its lock. It waits for its own read, and releases a grant whose entry it has marked. The master has no mark and reads nothing, and the model has two rules less. `RecoveryGate` stays as that table of marks |

## Opens

The plan gave every open a shared lock, so that it would never verify its lookup and retry. The lock exists, and a repeated attempt takes it. A first attempt does not.
It must compare its name on the storage anyway, to notice a direct change, and that also notices a rename. A lock would add a release to every open, and let a silent node's open delay
a rename of that name until its death. This was decided on paper; the gain would be the code that follows a rename during an open.

## The rules

Each has a mutation in `tests/model/entry_locks.pml`.

1. An intent is durable before the first call, and its end before the release.
2. A node's locks and bounds end at its death, and its log is read only then.
3. After a takeover, a master grants nothing until it has each live node's report or complete bounds.
4. A holder handles a grant in its master's view, and uses it only once it has read the logs of that view's dead nodes.
5. A mark ends only with a replay. It can be outdated, so the replay reads the intent again under its lock, and ends it durably.
6. A replay needs the exclusive lock.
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
| 2 | 2 | 1 | In doubt | 9.2 |
| 3 | 1 | 2 | In doubt | 8.6 |

With the marks at the master, two failures from an idle start did not complete in 24 GB (109 million states, no violation).

## Wrong guesses

- The marks were first kept by path. A listing through a second mount then showed both names of an interrupted rename. They now have the keys of their entries.
- A master's own request was first kept while its confirmation was repeated after a change of the bucket map. But a master that is cut off can evict all who
  suspected it, and then confirms itself. Its grant said "absent" of a name that they had created. The request is now repeated too.
- The witness of the file records seemed to be a plain replacement for the directories' own pings. But it acknowledges without a lease, so a change in a moved bucket
  now also needs a served takeover if two markers are missing.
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
| Handles and requests count on their path, and a recall refuses | `directory_use.pml` |
| Names are locked in key order, and a long wait holds none | Not modelled: the model has one entry. A replay locks all of its intent's entries in that order, so a holder that gets the mark releases first |

## What the model does not show

- It has one entry, a total order of epochs, no return of an absent node and no commit of an epoch;
  `takeover.pml` and `unbounded.pml` have those.
- A deletion that is acknowledged before the last close has an intent but no entry lock. `intent_log.pml` has that.
- A stat takes no lock. It can see the state between two calls, which matters where the first call removes
  the target, as a replacement on NFS does. Such a stat must confirm an absence with the master.
- The storage can undo a dead node's unsynced calls, so the values that it returned must be discarded, as today.
