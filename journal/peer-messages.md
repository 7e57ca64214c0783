# Peer messages per request

## Problem

[The record thread is saturated](processor-time.md), and an `office-peak` request causes over three peer messages. A message costs the two record threads about 10 us
together, nearly all of it in cache misses, so 80 us per request leave room for about one.

## Method

A temporary hook in `PeerDispatcher::SendMessage` counted each message by its items. The load was `office-peak` over SMB at 8,000 requests/s, with the full load's
ratio of clients, handles and files. Counts of alike runs agree within about 3%, also on a busy host. Each figure is one run.

| Messages per request, with replies | tmpfs, 12 nodes | Slow storage, 6 nodes |
|---|--:|--:|
| Lookups of last names, and their verification | 0.24 | 1.18 |
| A master's confirmations and registrations at its witness | 0.14 | 0.39 |
| Backups of durable handles | 0.54 | 0.52 |
| Opens, closes, caching entries, migrations and delegations | 0.74 | 0.60 |
| Locks and reservations | 0.42 | 0.37 |
| Probes of stats | 0.36 | 0.11 |
| Directories on paths, refreshes, listings and scans | 0.27 | 0.18 |
| Claims and entry locks | 0.27 | 0.18 |
| Stored values, lease breaks and others | 0.20 | 0.20 |
| **All** | **3.18** | **3.73** |

Replies were apportioned by their requests. An open's caching entry already travels in the open's own batch, and so does its reduction at a close.

## What was changed

| Change | Gain by itself |
|---|---|
| A lookup's answer says whether the link may be delete-pending ([below](#where-a-stat-learns-of-a-pending-deletion)) | `stat_unknown_file`: 3 round trips to 1, and 7 messages to 2. A deletion that is logged costs each opener's node a claim, beside that write |
| A master answers another node's probe without the record, if that is absent or its user's scope has no link state | No recall and no empty record for a stat on a local file system. Not measured by itself |
| The node of a broken write lease does not await its own reduction before it answers | **Reverted.** It saved one round trip, but an open that overtook the reduction got less caching than it could have, in 1 of 20 runs of a test |
| A lookup searches the directory's B-tree once, and a repeated scan builds nothing for a known name | The second search was 1.6% of the record thread's samples |

## Where a stat learns of a pending deletion

| Option | Verdict |
|---|---|
| Probe the file's record, verify the name, and cache the result in the entry's value | The previous design: three round trips whenever the value was missing, which is most first stats |
| Ordinary claims for as long as the link is delete-pending | They overlap the unlink's claim, so the master would discard its outcome |
| One shared lock per directory, kept for some seconds | Two in five of the office's directories would have it at any time, by estimate |
| A claim that belongs to the node's copy of the link state | Written first. It needs hooks in the adoption, in each notice and in the table of claims |
| **A claim for each deletion in the node's intent log** | Chosen. That log already has the right lifetime at every opener, also through a handle's move |

The model needed one rule that the first draft lacked. A dead node's claim ends at once, and its deletion is restored later. An answer from between the two can arrive after the restoration,
when the requester's gate is open again. So the requester also looks at its gate and its epoch *before* it asks.

The simulator's workload for this failed in one of its first 1,000 seeds. A power loss had undone an unlink whose inode number was reused, and the simulated volume then renumbers that file, so the replay
took it for another. A real volume cannot do that, and the check now compares inode numbers.

## Migrations and delegations pay off

| Variant, on tmpfs with 12 nodes | Messages per request |
|---|--:|
| The defaults | 3.28 |
| No delegations | 3.81 |
| Delegate after 2 or 32 operations, instead of 8 | 3.29, 3.32 |
| A recall costs 8 operations instead of 64 | 3.15, in a run that the host's load delayed, which enlarges batches |
| A shared record migrates after 2 batches instead of 8 | 3.25 |
| Idle delegations and records last 30 s instead of 5 | 3.17, but a silent node then delays more files |

No default changed. About one migration in four is recalled. Each other one saves at least the close's two messages, for one that returns the record.

## Rejected on paper

| Option | Objection |
|---|---|
| One-way messages wait for the next frame | It saves frames and no work. It [gained nothing twice](processor-time.md#what-gained-nothing), and widens the time in which a crash loses a handle |
| A witness's confirmation lasts 10 ms, and a takeover waits that long | Saves 0.26 messages with 6 nodes, but 0.06 with 24. It is wrong on a virtual machine whose clocks omit a pause |
| A node caches the values of files that it has open | A change of attributes or permissions would have to reach every opener, and wait for a silent one. The office's popular files are also the ones that are being written |
| A node caches any value under a hold | [A silent reader would delay every writer](directory-records.md#where-names-are-cached) |
| The master waits for a lease break itself | Saves about 6 of an open's 12 hops, but a takeover would have to rebuild those waits |
| A directory's open skips its verification under a hold | A hold does not cover the attributes that a lease of that directory lets its client cache |

## What remains

The target of one message per request is **missed**, and this design cannot meet it on network storage. Half of the office's requests name a path, and no node but the directory's master can know that its
entry is current, so lookups alone take one message per request. In `assembly-storm`, four fifths of the messages are backups; in `shared-database` through one node, the record
migrates there and nearly all are. Both are limited by the request path of one node, not by its peers.

An open that breaks write caching still repeats its lookup afterwards. A version that waited up to 10 ms for the break and kept its lookup was written, but not tested.
