# The headline's storage calls, by cause

## Problem

On FUSE storage with 0.5 ms per call, `office-peak` made 2.7 calls per request against a target of 1. Its open p99 was 9 ms against 2.7, and a
whole save's p99 92 to 96 ms against 50. [The previous count](validation-and-data-cache.md#where-the-calls-go) was by job, and predated the listing's read of permissions.

## Method

A preloaded library wrapped the daemon's file calls, counted each call's voluntary context switches, and recorded its stack with `backtrace`. A FUSE request blocks its
thread once, so that counts the kernel's own lookups too. It misses only the asynchronous releases, which the FUSE server counts.

The load is a tenth of the headline on 6 nodes: `office-peak --protocol smb --clients 750 --handles 3000 --files 25000 --hot-clients 20 --rate 3750`, from 65 s on.
The files were over 30 s old at its start. Both builds ran at the same time, once, on a busy host.

## Where the calls go

| Cause | FUSE requests | Per request, before | After |
|---|---|--:|--:|
| A listing's entries without a value, most of them expired | Lookup, `getattr`, `listxattr`, `getxattr` | 0.55 | 0.26 |
| An open's checks of its file | `getattr` 0.18, lookup 0.17, descriptor 0.10, `open` 0.09 | 0.55 | 0.55 |
| The path of a change or of a writer's open | A lookup per directory | 0.36 | 0.36 |
| Lookups without a value, and refreshes of directories' values | As for a listing | 0.31 | 0.19 |
| Closes | Flush, release | 0.22 | 0.22 |
| Creations, renames and deletions themselves | | 0.13 | 0.12 |
| Reads | | 0.12 | 0.12 |
| A writer's final metadata, and queries | `getattr`, `listxattr`, `getxattr` | 0.11 | 0.11 |
| Scans | `opendir`, two `readdir`, `releasedir` | 0.09 | 0.09 |
| Writes | Write, flush | 0.08 | 0.08 |
| Syncs | `fsync`, flush, `fsyncdir` | 0.08 | 0.08 |
| A listed directory's times | Lookup, `getattr` | 0.04 | 0.04 |
| **All, by the FUSE server's count** | | **2.67** | **2.25** |

"After" has the first three [changes](#what-each-change-gained); all of them give 2.18. If the load starts as soon as the files are created, the result is 2.47 instead of 2.25.

**The limit is about 1.5.** That is the table without expiry, scans, queries and reads of descriptors. The rest transfers or syncs data, or shows a direct change at once.

## The slowest opens

One run of 40 s with the later build, in which a call's p99 was 1.3 ms. An open counts as queued if it waited for its client, or the generator, for over half of its latency.

| Kind of open | Share of all | Of the slowest 5%, from 4.5 ms | Of the slowest 1%, from 6.4 ms | Median, ms |
|---|--:|--:|--:|--:|
| For reading, of a file that was opened before | 55% | 30% | 42% | 2.0, with the writers |
| Creation | 2.6% | 51% | 21% | 5.0 |
| For writing, refused | 4.5% | 4% | 10% | |
| For writing, granted | 7% | 6% | 9% | |
| For reading, a file's first | 6% | 5% | 8% | 2.5, with the writers |
| Queued | 0.7% | 3% | 8% | |
| Absent name | 24% | 2% | 3% | 0.5 |

Nearly every creation is among the slowest 5%. But free creations would leave the p99 near 6 ms here, and a lock, which makes no call, had 3.7 ms.

## What each change gained

| Change, each after the previous | Calls per request | Rename, serial | Word's save, serial and all |
|---|--:|--:|--:|
| Before | 2.67 | 10 | 51, 121 |
| One call confirms an expired value | -0.41, by its causes | | |
| A value says whether its file has streams, so a rename does not list them | -0.01 | 9 | 49, 119 |
| An open after a rename compares the permissions | | | 49, 120 |
| A rename's sync takes the identity from the lookup | | 8 | 47, 118 |
| A rename keeps its source's descriptor, which saves FUSE one lookup | | | 46, 117 |
| A creator's close leaves the comparison of the permissions to the opens | | | 45, 115 |
| An idle writer's close takes its attributes from the record | -0.07, with the three rows above | | |

The last two columns are from `budget_test`. Rows 2 to 4 were measured together, and so were rows 5 to 7; the traces separate them.

### Confirming an expired value

The master now returns an expired value too. No claim has followed its read, so only a direct change can have outdated it, and that advances the change time.
The first call of the ordinary read, which on FUSE is the lookup, therefore decides; a mismatch costs nothing extra.

| Objection | Answer |
|---|---|
| The answer to a lookup [can be outdated](file-request-cost.md#the-attributes-in-a-lookups-answer) | By one call's duration. It could hide a change through the cluster, but the master excludes those. An open still makes its own checks |
| A change can keep the change time, and would then be hidden without a limit | Only within the storage's resolution of the previous change, so a value that was read within 30 s of that is not confirmed |
| On CephFS, a host whose clock is far behind keeps it too | CephFS is excepted |

The simulator's runs end before a value can be confirmed, so `expired_values_test.cc` has a case for each rule instead of a seeded defect. Each fails without its rule.

### A rename's change time

A rename carried its source's value over with the new change time, which hid a simultaneous direct change of the POSIX ACL from opens.

| Option | Result |
|---|---|
| The new entry gets no value | Built. A rename made one call less, but Word's save 6 more and 2 more messages, since it opens both new names |
| Read or compare the permissions after the rename | One more serial call for every rename, on paper |
| **Mark the value, so that an open for data compares its permissions** | Chosen. That call runs beside the open's others |

## A creation in three calls

A creation is six FUSE requests in a row: the path, the kernel's lookup, `create`, two attributes and `chmod`. All of these options were decided on paper.

| Option | Serial requests | Objection |
|---|--:|---|
| Store no descriptor if it equals the inherited one | 3, or 4 with the creation time | A file that a program has created directly looks the same, and has POSIX permissions. A direct move would change the file's permissions, and Samba would not see them |
| Link a file that was prepared in the background | 3, and 1 for its times | Its owner and descriptor depend on the user and the directory, so they cannot be known ahead. It has two links until a further call |
| Answer after `create`, under an intent | 3 | The intent and its end are six more requests, and the first write still waits for the other three. Their errors would have no request to fail |
| Create with the final mode, and clear the marker later | 5 | After a crash, the file would be accessible by its mode, without its descriptor |
| Check the path beside the creation, and undo that | 5 | It creates a file outside the share for a moment |

A safe creation needs the path, the lookup, `create` and the descriptor. Those four take 2.3 ms at the measured 0.57 ms each, and an open of an absent name takes 0.5 ms without any. So **the open p99 cannot reach 2.7 ms** while creations are 2.6% of the opens.

## Fewer checks of a path

A check can serve only requests that arrived before it began, and a node makes 300 per second, so sharing them gains under 0.05.
A directory's unchanged times would prove its entries too, so a lookup of every second directory could halve the 0.36. But the answer to a lookup can be outdated, and here
nothing else would notice the move.

## A whole save

One user's save as Word took a median of 60 ms on a busy host, before that table's row 5. About 70 FUSE requests in a row make three quarters of that. The simulator counts fewer,
because the kernel adds a lookup to a creation and an unlink and two to a rename, and each write, sync and close has a flush. AutoCAD's save has one more file. **A p99 of 50 ms needs fewer syncs or checks than the promises allow.**

`save-storm --protocol smb --clients 120 --readers 0 --files 5000 --rate 25` on three nodes, in three alternating runs on a busy host, where a call's p99 was 3.2 to 4.3 ms:

| | A save's median, ms | Its p99, ms | Calls per request |
|---|--:|--:|--:|
| Before all of these changes | 66, 68, 71 | 129, 128, 146 | 8.97 |
| After them | 62, 63, 60 | 116, 128, 122 | 8.53 |

| Not built | Gain, in FUSE requests of a save | Objection |
|---|--:|---|
| A value says that its file is synced, and a rename then skips that | 8 | A wrong value loses confirmed data silently |
| Answer a close after its sync, and close the descriptor later | 2 | The storage can report a lost write to that close |
| Read the new change time beside the directory's sync | 2 | The entries stay locked for that sync |
| Claim the entry in the message that verifies a deletion's open | 2 round trips, and it would meet the deletion's budget | The handle would have to keep its open's lookup. On this storage the path's check already hides that round trip |
| Look a deletion's or rename's name up under a shared lock, and omit that verification | 4 round trips | The lock does not exclude a change of the permissions between the lookup and the grant |

## Processor time

One run each on four nodes and tmpfs, on a busy host.

| Load | Result | Profile |
|---|---|---|
| `save-storm --rate 0 --readers 0` | 1,350 saves/s, and 4.3 ms of the nodes' time for each | Flat: no function of the files or names reaches 0.5%. 10,000 saves/s would need 43 cores |
| The same with its 200 readers | 700 saves/s | Besides their requests, about 15% goes to allocation, copies and protobuf for each entry of their listings. Their rate does not grow with the nodes |
| `assembly-storm`, 400 users | 109 us per request | Flat; half is in the kernel |
| `first-listing` of a million files, on three nodes | 12.8 s, and 17 us of the nodes' time per entry | 60% is in the storage threads, which make two calls per entry. The pages are read one after the other |

A pattern's prefix now selects a range of the sorted names. It took a round trip for every 2,048 names of the directory.

The first creation in a directory of a million entries still waits 1.2 s for its scan, which alone proves that no other case of the name exists. By the same profile, `getdents64` is at least a quarter of that.
