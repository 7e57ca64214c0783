# What the fixes of 0.5.0 cost the office

`scripts/benchmark.py --suite headline` ran alternately on 0.4.0 (26ef9488) and on f3d7f634, three times each, on a virtual machine with
32 AMD EPYC cores. No run had an error or a wrong answer, and each served the 37,500 requests/s.

The hypervisor withheld 1.8 to 8% of the time in three runs, whose warm open p99 was 9.6 and 46 ms (0.4.0) and 18 ms (f3d7f634). The table has
the others, so **it compares one run with two**, and shows a direction only.

| Measure | 0.4.0 | f3d7f634 |
|---|--:|--:|
| Warm open p99, ms | 5.2 | 5.9, 6.6 |
| Warm lock p50, ms | 0.54 | 0.66, 0.81 |
| Warm lock p99, ms | 1.8 | 2.5, 3.4 |
| Warm storage calls per request | 2.21 | 2.31, 2.29 |
| Warm processor time per request, us | 421 | 431, 433 |
| Cold open p99, ms | 6.5 | 12.8, 8.3 |
| Cold lock p99, ms | 2.6 | 6.4, 3.6 |
| Cold storage calls per request | 2.51 | 2.88, 2.76 |

The p99 values are within those that [0.4.0 had in other runs](figures-of-0.2-and-0.3.md#030-beside-040). The lock's median fits its second round trip, which
stores a durable handle's backup before the answer. The further storage calls of the cold phase are mostly `getattr` and `listxattr`; their cause
is not examined.
