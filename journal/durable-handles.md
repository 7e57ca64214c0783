# Durable handles

The first sections describe a design that is gone. A live node's handles [stay open](disconnected-handles.md), and a dead
node's become [orphans](#orphans-instead-of-placeholders).

## Problem

A lost connection or a failed node closed every SMB handle, with its locks and its client's cached writes. A handle
must reconnect through any node, and must never delay another client while it has no connection.

## Moving the handle

| Option | Why not |
|---|---|
| Rename its entries in the record, as a handover does | A crashed origin cannot take part, so the master would need disconnected entries that no node claims, with versioned copies for takeovers |
| Close, reopen, and compare the record's versions | Every unrelated operation on a shared file would fail the reconnection, and delegated ones are not counted |
| **Move only the lease, and reopen under it** | Chosen |

A disconnected handle never blocks anybody, so its share mode and locks need not exist while it moves. What the
client needs is the proof that nothing conflicted, and an unbroken lease is that proof. Two caching entries may overlap, so
the move needs no atomic step in the record. The cost is the rule that locks are kept only under write caching, and that a
handle without handle caching cannot be resilient.

## Surviving a crash

The backup is on the node that will be the record's master. A second caching entry there would need no step at the
death, but the record could then not migrate, and the origin's own writes would break it. So the master adopts the lease
at the death, with an ordinary operation. Deferred operations can overtake that, so it examines the record before
each of them.

| Change | Backup |
|---|---|
| Open, rename, close by the client | Sent without waiting. A lost message costs only the handle, or restores one that its client is closing |
| Lock, unlock, first write that a crash could lose, gain of write caching | Updated or withdrawn before the answer |
| Break, close by the server | Withdrawn first |

## What went wrong

- The simulator (seed 1450 of that commit) found an open beside a restored write lease. The previous holder had been
  given an open delegation while it had the lease, and its next client opened the file without the record. An
  adoption now recalls the other nodes' delegations. The Spin model has no delegations, so it could not have shown this.
- Seed 10706 of a later commit: the previous holder had obtained write caching for an open in progress. Only its
  placeholder kept that from the open, and the commit removed the placeholder. It now withholds its claim then. The
  restoration after a death had the same gap, since an adoption ignores other entries' write caching.
- By reading: an upgrade to write caching left a backup that guarded only reads, and a withdrawal from a dead node
  completed before its waiter waited.

## Results

3,000 seeds had 7,607 reconnections, of which about 4,200 moved a lease, and 472 leases restored after a death. 28 more were
rightly or needlessly refused. The cost of the backups under the headline load was not measured.

## Orphans instead of placeholders

In `logon-storm`, clients reclaimed 67% of their handles after a crash of 1 node of 3, 46% after 4 of 12, and 4-6% after 8 of 24.
The causes were found by reading, because the refusals had no counters. `durable.lost.*` now counts them by reason.

| Cause | Fix |
|---|---|
| A placeholder was a lease, so a handle needed caching, and write caching if it had a lock | A guard compares the orphan's share mode and locks with the record |
| The master stopped watching a record that migrated, whose bucket moved, or after a further death | A guarded record stays, and its guards move with the master's report |
| The only backup died with its handle's node, for 30% of the handles when 8 of 24 crash | Three copies, once the handle has not changed for 3 s. Short-lived handles send no further message |
| A break withdrew the backup until the next change | It only removes the backup's caching |

| Rejected | Why |
|---|---|
| Restoring from the FileId alone | Nothing proves that no conflicting open came and went |
| A log on the storage | A synced write for each open and lock |
| Real entries for an orphan | No node claims them, so a takeover drops them, and a durable handle must delay nobody |
| Suspending an open that conflicts with an enforced guard | The record has no queue of opens. `kRetry` exists |
| Persistence against the crash of all nodes | It needs that log. P3 also leaves only 15 s, in which no cluster restarts |

A persistent handle is the same orphan with an enforced guard. P3 releases a dead node's locks within 15 s of its failure, so the
12 s count from the node's last backup message, not from the view that declares it dead.

Spin refuted the first design of a move, in which the destination stored its backup before the yield: if it then died, and the source
closed the handle, that backup restored a closed handle. So the source's backup names the destination instead.

The witness service is off by default, because it needs port 135 and has not been tried with Windows.

### Results, and what remains

| `logon-storm --event crash`, 300 to 480 clients, one run each | Reclaimed |
|---|--:|
| 1 of 3 nodes | 363 of 365 |
| 4 of 12 | 476 of 562 |
| 8 of 24 | 491 of 593; 161 of 530 before, with the same load |

The three copies help less than expected, because nodes that are killed within a millisecond are declared dead in two views. In the first,
the orphan's master is a node that is dead but still a member, so the holders of the other copies discard them. To keep them, they need a proof
that this master executed nothing after that view: for example, that no survivor has its announcement of the view, and that its bounds exclude
its own clients. Handles younger than 3 s have only one copy. These causes were inferred from the logs and the code, not counted.

On a loaded host, `office-peak` saturated 3 nodes on tmpfs at 66,000 and 40,000 requests/s with durable handles, and at 44,000 and 47,000 with
persistent ones. The noise exceeds the difference, so the target of 80% is not established.

An unlock of a shared file now has 4 messages instead of 3, because its backup is acknowledged.

The simulator found two defects. The acknowledgement of an oplock's break stored no new backup (seed 391162). And a persistent create on a single
node waited although it had no backup, so a break preceded a response that still granted read caching (seed 510012398 of a later commit).

## Copies of guards

Only its master guarded an orphan, so that master's failure lost the handle, with its locks. The backups on other nodes proved nothing,
because the master could have granted a conflicting open before it died.

| Option | Why not |
|---|---|
| Prove that the master executed nothing after the view: no survivor has heard from it since | It says nothing of the master's own clients, or of a requester that died too. It also leaves the second crash a second later unsolved |
| The master notes each view in its lease file first | A storage write in every failover, and again only simultaneous crashes |
| Delay the view to collect more deaths | A timer that guesses, with the same limit |
| The master tells the requester, and its witness, of each guard that ends | Two more deaths could hide such a notice, so with 8 of 24 no copy would be valid |
| Every death's release waits for all members' orphans | A silent node would delay all buckets |
| **The master withdraws the copies before a conflict** | Chosen. A copy is valid while it exists, so no reasoning about views remains |

The price is one round trip for the first conflicting request or waiter, and for each restoration. If a holder is silent, that request waits for its eviction.
A suspicion is not enough: the nodes that know of it can all die.

A backup that the origin had sent is a copy too, if every master that can serve the record knows its holder. That took three rules, each found while the design was written down:

| Without the rule | Rule |
|---|---|
| The origin dies while it withdraws its backups. The master has none, grants an open and dies, and a further backup restores write caching | Backups are sent in rank order and removed in reverse, each step confirmed. The withdrawal of an idle handle takes three round trips. A change replaces the anchors' backups instead, and takes one |
| With one anchor, the views "master, origin, next master" lost the handle | Each backup is an anchor of all later ones |
| A holder has moved the bucket to its anchor before the death, and the anchor does so only afterwards, without a report | The holder needs the anchor's announcement (`ANCHOR_UNAWARE_OF_MOVE`) |

By reading, two more defects appeared. A guard took its orphan's own locks for a conflict when the record erased over 1,024 of them in the background. And a barrier that
holds the waiters during a withdrawal would have aborted the master if the dead node had already handed its lock off.

The first version confirmed the further backups every 10 ms, for each first node separately. By an estimate, that added a fifth to the office's peer messages, so they now share two rounds every 400 ms.

`check_continuity.py --failover` then found a loss that no model had: a handle that was opened while only three nodes ran kept two backups after the others had joined.

### Results

| `logon-storm --event crash`, 8 of 24 nodes, 480 clients, 1,920 handles; one run each on a busy host | Before | After |
|---|--:|--:|
| 2,400 requests/s, the office's rate per client | 438 of 567 | 472 of 566 |
| 100 requests/s, so most handles are older than 3 s | 549 of 604 | 571 of 601 |

**The office's figure stays at 83%, and the separate views were only a part of its cause.** That workload replaces its handles every few seconds, and a handle with one backup loses it with a probability of 7/23.
Three backups all die with 2%. The losses were not counted by cause. A delay of 1 s would roughly halve the first kind, and double the handles that get further backups; that was not tried.

On five nodes, 132 handles that nobody needed survived simultaneous kills of three, and 29 two kills in a row. Seven were lost that had changed within 5 s (seed 9102).

| Requests/s with persistent handles, against durable ones | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `overload`, 600 desktops, during the surge | 41,400 / 44,600 | 40,400 / 42,700 | 36,000 / 41,200 |
| `private-files`, 96 clients | 31,000 / 34,400 | 38,000 / 42,300 | 39,700 / 44,700 |

That is 87 to 95%, against a target of 80%. Two clusters of three nodes ran at the same time on tmpfs, at a load average of 40. On storage with slow syncs, the share's write-through costs more.
