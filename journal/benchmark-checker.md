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

## What random traces found

The workloads passed at once, so the checker was also run on random traces in which a few clients
contend for a few names with every operation (1.8 million lines, 24 nodes).

| Report | Cause |
|---|---|
| 58 wrong answers about names, in 129,000 requests | The checker's. A rename to the same name was taken to change nothing, but the server opens the source first, so it moves back a file that a concurrent rename has just moved. It now counts as a rename race |
| 2,483 violations in the second replay of a trace | The set-up's. It created `f1` directly in the storage beside the `F1` that the first replay had left. Such traces are now set up through the cluster |
| 47 to 65 lock refusals without a cause, in 1.26 million requests | The server's. A lock that only another handle's unlocked write was delaying ran into its timeout |
