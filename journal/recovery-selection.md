# Who selects the data masters in a recovery

## Problem

The cluster is frozen while a recovery assigns each record to a data master. In CTDB and in the
[baseline](baseline.md), the recovery master does that for all records. With 2 million records, the
baseline was frozen for about 4 s; the target is 250 ms.

## Options

`recovery.selection` offers both: `centralized`, and `distributed`, in which each location master
selects for its own records.

`godwit-bench run recovery --duration 7` killed the recovery master of 24 nodes on one 32-core
virtual machine. Times are in ms, and no run had a violation. The first two rows differ only in the
setting.

| Selection | Commit | Offered requests/s | Frozen | Fault to first grant | Longest stall | Overtaken of 141 waiters |
|---|---|--:|---|---|---|---|
| Centralized | `d962ea2` | 150,000 | 4,305 | 4,441 | 6,197 | 29 |
| Distributed | `d962ea2` | 150,000 | 279 | 411 | 858 | 2 |
| Distributed | `4771559` | 150,000 | 148, 167, 165 | 268, 417, 288 | 442, 546, 555 | 1, 1, 1 |
| Centralized | `baseline` | 50,000 | 3,798, 4,731, 4,310 | 3,897, 4,865, 4,496 | 5,297, 9,189, 10,882 | 38, 46, 36 |

The centralized figures include a second attempt: the failed node rejoined before the first one had
finished. An undisturbed centralized recovery took 1,532 ms in `d962ea2`, and 1,842 to 2,203 ms in the
baseline. The nodes' peak memory was 2,259 MiB in the first row and 1,991 MiB in the second.

With 44,000 records the difference is small: 51 to 74 ms in the baseline, and 27 to 43 ms distributed.

## Decision

Distributed is the default, because it was better in every measure.

The 279 ms is a single run on another virtual machine, from which the hypervisor withheld 24 s of
processor time in 65 s. Later entries explain the [overtaken waiters](late-waiters.md) and the
[further recovery after a rejoin](failover-latency.md), and [shorten the freeze](retained-keys.md).
