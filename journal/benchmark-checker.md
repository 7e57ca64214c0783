# Checking every answer of a benchmark

## Problem

A benchmark figure counts only if the answers were right. The clients run in several processes,
because one process may have only 20,000 descriptors, and the check must neither slow them down nor
raise false alarms while nodes fail.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A lock table in shared memory, updated around each request | On a hot file all workers would contend for one entry, inside the measured latency. It cannot judge a refusal whose cause is a request that is still unanswered |
| A search for a linearization | Exponential in the number of concurrent requests, which is 800 on a hot file |
| Ordering grants by their fencing tokens | Trusts the server's numbering, and says nothing about refusals |
| Record intervals, and compare certain and possible holds afterwards | O(n log n), sound, and the same history yields exact percentiles, fairness and timelines. It costs memory per request, and misses anomalies that need three concurrent requests to show |

For data, a stamp per 8-byte word would identify each write exactly, but traces have unaligned
writes of any length. One byte value per write works at any alignment and is verified at `memcmp`
speed; it misses one stale read in 255.
