# Overlapping the calls of a save

## Problem

On FUSE storage with 0.5 ms per call, the office's open p99 was about 6 ms against a target of 3, and it made 2.3 calls per request against 1.3. With more saves, and the requests that
Word really sends, a save's p99 was 230 to 600 ms against 100. [The breakdown](where-the-time-goes.md#the-headline-before-the-speed-work-of-050) shows requests that wait for calls in a row.

## Method

A preloaded library recorded each blocking file call with its time, its stack and its voluntary context switches, which are its FUSE requests. One client then sent a save as separate requests,
with queries, a security descriptor, a stream and deletions by `SET_INFO`, at 2 ms per call. `save-storm` has none of those, so they had never been counted. The directories had POSIX ACLs.

## What each change gained

The figures are FUSE requests in a row, for which the client waits. Each row is one change, and no two rows share a saved call.

| Request | Change | Before | After |
|---|---|--:|--:|
| Creation | The attributes are written during the record's grant | 6, and 3 round trips | 6, and 2 |
| | `overwrite_if` and `open_if` check the path from their first lookup on | Beside one round trip | Beside two |
| | The path's check leaves the directory open, or checks the open one meanwhile | 1 to 3 more, on a node's first use or after a change | None |
| | If the daemon must create the file as root: `chown`, and then the usual calls | About 17, by the code | 10 |
| Open | The parent is opened during the grant; a known POSIX ACL is read without a list of keys | 3 after a rename | 2 |
| Overwrite | The streams are listed once | 1 more | |
| Close after a write | The attributes for the answer are read during the sync | 4 | 3 |
| | The descriptor is closed after the answer | 3 | 2 |
| Query of the descriptor | Metadata, keys and values are read at once | 4 | 1 |
| Change of attributes | The same | 4 | 2 |
| A stream's creation, write and close | The same | 26 | 17 |
| Change of the descriptor | The same | 20 | 15 |
| | The name's lock needs no lookup | 15 | 10 |
| | One write if the POSIX permissions stay | 10 | 8 |
| | A writer syncs its own descriptor | 8 | 5 |
| Rename of a file with a stream | Its sync overlaps the locks, the path's check and the reads | 13 | 10 |
| | The directory's sync overlaps the new value's read, and a round trip | 10 | 9 |
| Deletion into a recycle bin, 2 directories deep | All directories are checked at once | 55 | 31 |
| The same, 8 deep | | 127, by 6 per directory and pass | 31 |
| Listing | A known subdirectory gets only its times | 4 or 5 calls for each | 2 |

The whole sequence, without a bin, took 535 ms before and 383 ms after, in one run each on a busy host. The later build also has other changes. `budget_test`, which counts no close
and none of the kernel's lookups, has 42 serial calls for Word's save instead of 45.

At full size, [a creation and a rename each became about 1 ms faster](where-the-time-goes.md#the-headline-with-overlapped-calls), and the calls per request fell from 2.16 to 2.12. The same runs
continued with `--rate 25000 --save-rate 300 --warmup 4 --duration 6`:

| | Without these changes | With them |
|---|---|---|
| Stolen time, % | 1.8, 3.4, 0.3 | 2.5, 0.7, 0.5 |
| A save's p50, ms | 211, 172, 92 | 107, 85, 90 |
| Its p99, s | 6.6, 6.0, 3.3 | 4.9, 2.6, 2.8 |
| Open p99, ms | 401, 109, 14 | 25, 28, 57 |

That load [saturates one directory](#what-stands-in-the-way), so it shows no reliable gain.

## Why each is safe

| Change | Invariant | Test in `overlapped_calls_test.cc` |
|---|---|---|
| Attributes during the grant | Only the last `chmod` clears the creation marker, and it follows the grant. A crash leaves the states that it left before | `NewFileKeepsItsMarker...` |
| An early check of the path | It began after the request's arrival, and is repeated if the lookup took 100 ms | `OverwritingOpenCreatesNothing...` |
| A sync during the close's query | Its failure stays in the handle, and fails the close | `CloseReportsALoss...` |
| A close after the answer | A sync ends with the close of a duplicate, which receives every loss of the handle's own writes. Another handle's loss is passed on, as by a reader's close | `test_confirmed_saves.py` |
| Calls at once | A reader of permissions that holds no attribute lock reads them again if the change time is new | `WriterSetsADurableDescriptor...` |
| A sync beside a rename's locks | The rename follows the sync's success. A blocked file keeps the locks for 100 ms | `RenameFollowsABlockedSync...` |
| A bin's directories at once | They are the same checks, and any mismatch runs the serial ones | `DeletionChecksTheDirectories...` |
| A subdirectory's value | The cluster claims its entry for any change but that of its entries. It keeps its age | `ListingReadsOnlyTheTimes...` |

## Wrong guesses

- A rename first released its locks after 10 ms of its sync. At 2 ms per call that happened every time, and repeated its checks.
- Its second job first took a descriptor permit, while the rename held a tracked call for which the holders of that file's permits can wait. Reading found that deadlock; no test did.
- Refused opens for writing make a quarter of the checks of paths, and change nothing. But a refusal must not come from a file below a directory that has been moved, which a test asserts.
- The cold phase's calls had risen from 2.5 to 2.9 with the fixes. At a tenth of the size, traced side by side, 0.4.0 made 2.51 and ffe0cf20 2.50, and no fix changes what a listing reads.
  The only difference by cause was one listing of a large directory, whose entries take a lookup, `getattr` and `listxattr`. Those are the kinds that had risen, so chance is the likely cause. That is not proven at full size.

## Not built

All were decided on paper.

| Option | Gain | Objection |
|---|---|---|
| Answer a creation before its attributes and mode | 3 calls, which takes creations out of the slowest 1% | The next write waits for them, so no save gains. A listing would hide the private file, a full volume could fail no request, and a crash would leave an acknowledged file private |
| Create with the final mode | 1 call | An interrupted creation would no longer be private, nor recognizable |
| Keep the creation time in the descriptor's unused time field | 1 call | Samba and 0.4.0 would not see it, and every change of the descriptor would have to move it |
| Let the inherited POSIX ACL stand | 1 call with ACLs | A default ACL has the execute bits, which a file's lacks |
| Lock the name of `overwrite_if` without a lookup | At most a round trip | The overwrite of an existing file would wait for silent nodes' name locks |
| Look a file up during its grant | 1 call for 40% of the granted opens | The name must be looked up again afterwards: 0.08 more calls per request |
| Confirm a scan by the directory's change time | Up to 0.06 calls per request | The office changes nearly every directory between two scans |

## What stands in the way

**The open p99 of 3 ms.** A creation is the path, the kernel's lookup, `create`, two attributes and `chmod`, and the last three each hold the inode's lock. At the measured 0.61 ms per call, with a bare echo's
0.4 ms, that is 4.1 ms. Creations are 2.6% of the opens, so the p99 is above their median.

**A save's p99 of 100 ms, if many users share a directory.** Linux holds a directory's lock for each creation, rename and unlink, with their lookups, and on FUSE for its sync. That is about 18 requests per save, or 12 ms,
so one mount completes about 85 saves/s in one directory. The benchmark's nodes share a mount, and `save-storm` puts 32% of its users in one directory, which then gets 95 of 300 saves/s. In a trace of 200 saves/s on an overloaded host,
`unlink`, `create` and `rename` had a p99 of 350 to 450 ms, and calls without that lock 9 ms. Hosts with mounts of their own do not share that lock; that was not measured.

**1.3 calls per request.** These causes, from the trace at a tenth of the size, each keep a promise:

| Cause | Calls per request |
|---|--:|
| The path of a change or a writer's open | 0.36 |
| An open's metadata, name and descriptor | 0.51 |
| Opens, and their flushes and releases | 0.29 |
| Reads, writes and their flushes | 0.23 |
| Creations, renames, deletions and syncs | 0.16 |
| Together, without any scan, listing or expiry | 1.55 |

`--storage-access exclusive` gives up the first and most of the second.
