# Client interfaces, bulk transfers and memory

`scripts/time-operations` showed that the gaps between the C++ client, the Python client and the
command were in large transfers, connecting and process start.

**These figures come from an overloaded host** (load 100 to 270 on 32 cores), without instruction
counters. Wall time varied threefold between equal runs and CPU time up to twofold. The counts of
page faults and system calls are the evidence; CPU times show only the direction.

## What each change gained

| Change | Measurement | Before | After |
|---|---|---|---|
| Python passes written data to TLS without copying it through protobuf | Write 128 MiB | 64,432 faults, 408 ms CPU | 1,624, 162 ms |
| Python collects a read in a `BytesIO` instead of joining a list | Read 128 MiB; the result has 32,768 pages | 88,640 faults, 516 ms | 60,190, 447 ms |
| Python reuses its TLS context | Connect and close | 8.3 ms CPU | 6.7 ms |
| Python then offers P-256; the host's OpenSSL default was P-384, and Python 3.11 cannot select X25519 | The same | 6.7 ms | 3.6 ms |
| Linking with `--as-needed` drops 28 shared libraries | `godwit --version` | 393 system calls, 14.5 ms | 133, 8.4 ms |
| The command and the benchmark use the daemon's malloc thresholds | `put` of 128 MiB | 30,520 faults | 5,019 |
| | `get` of 128 MiB | 11,435 faults | 2,205 |
| | `bulk-io` client, per MiB | 29 faults | 4.5 |
| A large frame starts a new segment of the output queue instead of moving the backlog | `bulk-io` CPU per MiB | Client 1.16 ms, server 1.45 ms | 1.01 ms; 1.38 ms, within the noise |

Two changes were not measured alone: `ByteQueue` copies with `memcpy` instead of an inlined loop, and
`File::Read` reserves its result.

In four interleaved runs, the medians of `bulk-io` were 736 MiB/s for writes and 639 for reads, and
that of `tls-stream` was 691. The latter ranged from 362 to 1,173, so the ratio needs an idle host.

## Memory

`scripts/measure-memory` gave 16.7 KiB per session with 30,000 sessions.

| Variant | Per record, with 1 million | MiB in 3 nodes after 1, 4, 7 and 10 minutes of churn |
|---|---|---|
| A malloc arena per thread | 636 B | 27.4, 40.2, 45.2, 52.8 |
| One arena | 468 B | 19.5, 21.4, 22.1, 25.6 |

**A wrong guess.** The directory cache kept deleted and abandoned directories up to its 64 MiB limit,
and now evicts them after a minute. Both rows include that change: it was not the main cause.
heaptrack found only 4.3 MiB of live allocations in a node. The record loop continues on a new thread
when a storage job blocks, and each such thread filled another arena while the freed memory of the
earlier ones stayed resident. The daemon now has one arena.

The remaining growth is about 0.1 MiB per node and minute, and one step of 1 MiB per node in the
eighth minute of both runs. That resembles the rehash of a bounded cache, such as the location cache,
but was not traced.

## Not changed

- A listing of 100,000 entries took 0.4 s, mostly in the server, which reads each entry's metadata
  even for Python's `listdir`. A listing of names only would need each name's file type in the
  directory cache.
- `import godwit` is spread over protobuf, `ssl` and the standard library, with no dominant part.
- A restore near the size limit still delays lock traffic; see [the store](persistent-store.md).
