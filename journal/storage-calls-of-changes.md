# The storage calls of changes

## Problem

Writers are 12% of the office's opens and creations 3%, so they set the p99. At 0.5 ms per call, an open for writing made 15 serial calls,
a creation 16, a rename 31, a deletion 27 and Word's save 185. Nine of each change's calls walked its path, and the parallel check
of a path removed eight of them. This entry is about the rest.

## What each change gained

Serial calls of `budget_test`, each row after the previous ones:

| Change | Open for writing | Create | Rename | Deletion | Save in place | Word's save |
|---|--:|--:|--:|--:|--:|--:|
| Start, with the parallel check of a path | 7 | 8 | 15 | 11 | 13 | 87 |
| A creation takes its metadata from the answers to `create` and `chmod`; a rename reads its source's metadata, keys and attributes at once | | 5 | | | | 79 |
| No gain: the simulator counted an `fsync` of an `O_PATH` descriptor, which the kernel refuses without a request | | | 14 | 10 | 12 | 78 |
| The first write stores a derived creation time; the path's check overlaps the grant; a query reads at once | 2 | | | | 8 | 69 |
| A rename lists its source's streams by name, without a descriptor | | | 11 | | | 63 |
| A compound checks its path once | | | 10 | 9 | | 59 |
| A compound's deletion is answered after its unlink, and writes no intent | | | | 5 | | 51 |

The last two rows were measured together, and are separated by the traces. The fourth row was measured together with the shared validation of opens, which saves one call of each open of an existing file. By the traces,
the deferred creation time saves an open for writing 3 calls and 2 round trips, and the overlap 1.

**A failure.** A handle with only delete access first skipped the check of its path, since the rename or unlink repeats it. That saved a step and 8 lookups, and the unit
tests and the simulator passed. But if the directory was replaced directly, the open then finds the old file, and its deletion succeeds while the new file stays.
`test_change_does_not_follow_directory_out_of_share` showed that. So a compound checks once, at its open. Its other requests had arrived by then, so they can miss no
move that preceded them. After a wait of 100 ms they check again.

**The creation time.** Storage without birth times derives it from the modification time, so it must be stored before the first change. The open did that,
under the attribute lock and a claim, and so also discarded the entry's cached value. Most handles that may write never do. A first write now pays
for it, once per file: one round trip and two calls.

## Parallel calls in a job

`FileSystem::RunConcurrently` lends a job further threads of the pool. The job takes calls from the same counter as its helpers, so it never waits for a
thread, and helpers have their own limit, so blocked ones take no job's thread. Below 50 us per call the job runs them itself, since a wake-up costs more.

| Option | Verdict |
|---|---|
| One job per call, joined on the loop | Two thread switches between steps, and the loop is the busiest thread |
| io_uring | `statx` and the attribute calls always go to the kernel's worker threads, so each still costs a wake-up. It has no `listxattr`. Not tried |
| **Helpers from the pool** | Chosen |

## What remains, and why

| Operation | Its serial calls | Why they stay |
|---|---|---|
| Create | Path, `create`, descriptor, DOS attributes, `chmod` | The plan was to write the last three in parallel. That would show 3 in the simulator and gain nothing on Linux: `setxattr` and `chmod` each hold the inode's lock. Without the `chmod`, a crash would leave a file that looks complete and has no descriptor. The DOS attributes have the file's ID on storage without birth times, which must not change later |
| Rename | Path, for its open; open, identity and sync of the source; list of streams; identity; `rename`; new change time; open and sync of the directory | The syncs are promised. A directory is opened for reading only at its first sync |
| Deletion | Path; identity; `unlink`; open and sync of the directory | Separate requests, as Windows sends them, also write and sync an intent and its end, and check the path again |

**The creation marker stays.** With the kernel's lookup, a creation is six requests in a row, or 3.3 ms. Creations are 2.7% of the office's opens, so the open p99 cannot reach
2.7 ms on this storage. An answer before the last three calls would only move their time to the first write, could report no error of theirs, and would
leave a private file after a crash that the client had been told was created.

FUSE adds requests that the simulator does not count. These were removed, and each was a serial one:

| Request | Why it was needless |
|---|---|
| The `getattr` after the lookup of an identity, in an unlink and a rename that cannot replace | Without birth times the identity is the inode number, which the lookup returns |
| The flush after each sync of a file or of the intent log | **Restored.** The guess was that only ceph-fuse reports a loss there and not to the sync. But nothing tells which other file system does, and the fault scenario `lost-writes` then lost saved data |
| The wait for the close of a rename's source | Only a rename by link and unlink removes an open name |

With these and the table's last two rows, `save-storm` at 50 saves/s on three nodes and slow storage made 8.3 calls per request instead of 10.6. In three alternating runs on a busy host,
a save's median fell from 78-79 ms to 57-63, and its p99 from 169-179 ms to 110-125. The later build also had other changes of processor time. The target is 50 ms.

`CallLimiter` stays on every FUSE mount but Ceph's. Only transfers, syncs and changes of attributes take one of its five permits, and by their counts the headline keeps one in use.

## Shapes that were timed, and not tuned

One run each of the build before the last two rows, through `smbclient` on three nodes, on a busy host.

| Shape | tmpfs | Slow storage |
|---|---|---|
| Files of 16 KiB: write, read, delete | 3,000 in 3.2, 1.7 and 2.4 s | 1,000 in 10.3, 5.4 and 8.8 s, with 15, 8 and 15 calls each |
| A million entries: the first absent name, and again once the names have expired | 1.2 to 1.3 s, for the scan | |
| The same: 200 creations; a pattern with a prefix; a whole listing | 0.3 s; 0.9 s; 13 to 16 s | |
| `assembly-storm` with 200 users on 6 nodes, load p99, two runs | 0.39 and 0.18 s | |

The worst is the scan, which the first creation after an idle period waits for. A pattern's prefix could select a range of the sorted names.
