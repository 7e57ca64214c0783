# The baseline

Speed work needs a fixed reference. The tag `baseline` is commit
`16c8989323178aef4c1860eaf7dd2874ef24ef2c`: records always migrate, and the recovery master selects
every record's data master.

Its daemons were measured with a later `godwit-bench`, through `scripts/benchmark.py
--server-directory`: 24 nodes and the clients on one 32-core AMD EPYC virtual machine, tmpfs, three
runs each. No run had a violation.

## Failures

Under `office-peak` at 50,000 requests/s, where the survivors' p99 before the fault was 91-143 ms.
Times are in ms. The paused node was not resumed by the benchmark; it ended itself and was restarted.

| Fault | Fault to first grant | Frozen | Longest stall of a survivor | Waiters overtaken |
|---|---|---|---|---|
| A node is killed | 114, 118, 124 | 51, 55, 56 | 455, 653, 713 | 0 of 101 |
| The recovery master is killed | 104, 102, 132 | 62, 57, 74 | 321, 401, 723 | 0 of 101 |
| The recovery master is paused | 3,155, 3,174, 3,353 | 56, 61, 61 | 3,956, 3,850, 4,458 | 0 of 141 |
| It is killed, with 2 million records | 3,897, 4,865, 4,496 | 3,798, 4,731, 4,310 | 5,297, 9,189, 10,882 | 38, 46, 36 of 141 |

In every run the failed node's locks were released within 15 s, the survivors kept theirs, and every waiter
was granted. In the last row the order of grants differed from the order of sending. The checker
accepts that, because none of the overtaken waiters had been answered as queued when the later one was
sent.

## Throughput

| Workload | Requests/s | p99, ms |
|---|---|---|
| `office-peak`, 150,000 offered | 133,048, 136,681, 144,565 | Open: 1,239, 1,111, 503 |
| `hot-file` | 28,094, 29,740, 35,093 | Lock: 718, 786, 619 |
| With 8,000 ranges held | 3,521, 3,027, 4,495 | Lock: 2,798, 1,763, 2,497 |
| `hot-open` | 11,540, 13,692, 15,428 | Open: 159, 159, 130 |
| `hot-queue` | 8,057, 7,698, 8,674 | Hand-off: 1.5, 1.6, 1.3; median 0.19, 0.20, 0.18 |
| `private-files` | 403,469, 433,478, 475,414 | Open: 10.2, 10.2, 9.5 |
| `assembly-storm` | 42,563, 49,102, 54,846 | Load time: 7,114, 5,601, 4,818 |

Migration is unfair as well as slow: on `hot-file` the least served client got 4% of the mean, and
with 8,000 ranges some client got no answer in two of the three runs. It wins on `hot-queue`, where
forwarding reaches 4,534 to 4,780 requests/s, with twice the median hand-off but a p99 of 0.8 ms.

## Pipelined batches alone

Measured in the same rounds, with commit `54486c3`:

| `records.pipeline_depth` | `hot-file`, 1,000 requests/s | `office-peak` open p99, ms |
|---|---|---|
| 1 | 173, 196, 189 | 16.9, 15.1, 13.7 |
| The default | 245, 261, 182 | 10.6, 7.5, 17.1 |

The hypervisor withheld 203 s of processor time during the default's third round, and 8 to 42 s
during the others.
