# Measuring the office at its full rate

## Problem

The published p99 of 14 ms was for two thirds of the rate, without leases or durable handles. Windows asks for both in
every open of a file. With them and at the full rate, 0.3.0 is overloaded on slow storage, and no published figure showed that.

## Decisions

- **Durable handles by default.** 59-67% of `office-peak`'s granted opens get one; `durable_percent` shows that the server
  grants them. A logoff does not end a durable handle, so the client closes its own first. Otherwise the next workload on the
  cluster would meet 20,000 disconnected handles.
- **No reclaim.** The checker takes a lost session's grants as ended, and teaching it reclaims is a separate job. The
  clients of a node that will fail ask for no durable handle, since their locks would stay until the handles expire.
- **Saves and assembly loads are separate workloads in the same run**, with their own worker processes, files and history.
  A second `godwit-bench` process would reset the users' passwords, and could not share the start time. One merged workload
  would have needed a translation of path and client IDs in every request.
- **The warm line has no saves.** 25 saves/s make about 6,000 storage calls/s, which would add 0.16 to a target of 1 per request.
  Only the cold line has a target for a whole save.
- **A response timeout of 60 s**, Windows' default. Before, a server that never answered made the run wait forever. A backlog
  already ended 5 s after the run, and counts with the time until then, so an overloaded p99 is about 15 s whatever the
  overload. Compare `served_per_second` until the whole rate is served.

## Results of 0.3.0

Three runs on an otherwise idle machine with 32 cores, with 4 FUSE threads. docs/performance.md has the later figures.

| Load | Served of the offered requests/s | Open p99 | Storage calls, processor time per request |
|---|---|---|---|
| Slow storage, from 12 s | 28,800-30,100 of 37,500 | Over 14 s | 3.8-4.1, 628-656 us |
| Slow storage, warm | 31,300-31,600 of 37,500 | Over 16 s | 3.6-3.8, 578-587 us |
| tmpfs | All 150,000 | 117-405 ms | 164-167 us |

## Is the test rig the limit?

| Part | Evidence | Conclusion |
|---|---|---|
| Generator, slow storage | Its busiest process used 23-27% of a core; its p99 delay was 0.3-0.5 ms | No |
| Generator, tmpfs | 60-65% of a core; median delay 0.5-1.1 ms, p99 14-21 ms, while the host had no idle core | It adds up to a tenth of the p99, by waiting for a processor |
| FUSE server | Alone, 4 threads answer 238,000-250,000 `getattr`/s to 256 callers, and 108,000-113,000 to 64 (0.58 ms each). The load made 110,000-118,000 calls/s, and a probe's call then took 0.73-0.87 ms in the median, 2.2-3.3 ms at p99 | First taken as no limit, which was **wrong**; see below |

The `getattr` capacity misled: it is the cheapest call. A control with 8 FUSE threads and 16 generator processes served
29,800, 36,500 and 36,900 requests/s from 12 s, with a probe median of 0.63-0.65 ms and a p99 of 1.4-3.0. The control changed both, but
the generator had been three quarters idle. So 0.1 ms more per call tips 0.3.0 from just below the rate into a deep backlog, in which
it needs 630 instead of 390 us per request. The script now uses 8 threads on 32 cores. More were not tried, since each occupies a core.

A p99 of 2.7 ms leaves little room beside the probe's own. At the target of one call per request the FUSE server
has a quarter of this load, so read `storage_call_ms` again then.

Three warm runs with 8 threads had 3-8% of their processor time stolen, and an echo p99 of 1.3-2.4 ms. They served 18,400, 25,000
and 26,000 requests/s, and do not show whether 0.3.0 serves the warm load on a quiet host.
