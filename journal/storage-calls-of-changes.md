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

The fourth row was measured together with the shared validation of opens, which saves one call of each open of an existing file. By the traces,
the deferred creation time saves an open for writing 3 calls and 2 round trips, and the overlap 1.

**A failure.** A handle with only delete access first skipped the check of its path, since the rename or unlink repeats it. That saved a step and 8 lookups, and the unit
tests and the simulator passed. But if the directory was replaced directly, the open then finds the old file, and its deletion succeeds while the new file stays.
`test_change_does_not_follow_directory_out_of_share` showed that. A compound could check once, at its open; that was not tried.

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
| Rename | Path, for its open; open, identity and sync of the source; path; list of streams; identity; `rename`; new change time; open and sync of the directory | The syncs are promised. A directory is opened for reading only at its first sync |
| Deletion | Path, for its open; write and sync of its intent; path; identity; `unlink`; open and sync of the directory; write and sync of the intent's end | An answer before the end of the intent would save two. A compound that deletes and closes needs no intent, which would save four. Neither was tried |

FUSE adds to these: a lookup before `create`, a lookup and a `getattr` for an identity, and a flush after each write and sync. Counted by the threads'
voluntary switches in `office-peak`, a creation's two jobs make 5 requests, a rename's job 7, an unlink 4, and a commit of the intent log 3.
