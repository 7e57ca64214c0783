# Requests to CephFS's metadata server

## Problem

[On 24 machines](full-size-on-separate-machines.md) the office got 49% of the probe's rate, with 1.06 requests to the metadata servers (MDS) per request
against 0.29. On four, 800 users loaded an assembly in 26 to 31 s. The targets were 80%, and twice the probe's time. **Both are still missed.**

## Method

A library was preloaded into `ceph-fuse` and `godwitd`. In the first it counted each MDS request under the thread that had made the FUSE call; in the second it
recorded each file call with that count and its stack. Its totals equal the MDS's own, which `scripts/benchmark.py --storage cephfs` now prints. The load is a
tenth of the firm on 8 nodes, with `confirm_lease = true`:

```sh
office-peak --protocol smb --users 10 --clients 3000 --handles 12000 --files 25000 --hot-clients 80 --rate 1000 --warmup 65 --duration 30
```

Each column is one run on a busy host, so only counts are given. The tables of this file were committed after the changes that they led to.

## Where the requests go

| Cause | MDS requests | 26ef9488 (1) | ffe0cf20 | Without change 6 | 4c5e475f |
|---|---|--:|--:|--:|--:|
| A listing's entries without a value | A lookup each | 0.30 | 0.27 | 0.05 | 0.11 |
| An open's checks, and the open | Lookup, `getattr`, open | 0.26 | 0.25 | 0.23 | 0.14 |
| Scans, mostly refreshes | `getattr` of `.`, `..` and each subdirectory; `readdir` | 0.20 | 0.24 | 0.09 | 0.09 |
| The check of the session after a scan | `getattr` of the root | 0.07 | 0.08 | 0.04 | 0.04 |
| Lookups without a value | Lookup, `getattr` | 0.28 | 0.10 | 0.09 | 0.09 |
| Polling the cluster log | Lookup; `getattr` of `.` and `..` | 0.04 | 0.09 | 0.03 | 0.03 |
| Creations, renames and deletions | Those, their lookups, two `setxattr` | 0.09 | 0.07 | 0.07 | 0.07 |
| Paths | Lookups of changed directories | 0.05 | 0.06 | 0.06 | 0.06 |
| Writers' metadata, reads at the end of a file | `getattr`, `setxattr` | 0.05 | 0.04 | 0.04 | 0.04 |
| **All** | | **1.33** | **1.19** | **0.70** | **0.67** |

1. Other work starved the MDS in both attempts, and listings timed out. That keeps claims for longer, which adds lookups.

The 2,100 requests/s of an idle cluster were blamed on leased handles. They match the refreshes of 5,000 directories, at three or four requests per scan.

## What each change gained

| | Change | Gain, by its own call sites | Why it is safe |
|---|---|---|---|
| 1 | A scan on `ceph-fuse` starts at offset 2, after `.` and `..` | 0.22 | The check of the session still follows it. The kernel's client never made those requests |
| 2 | Refreshes start together, and share that check | 0.04 | It begins after each scan that it serves |
| 3 | A listing reads the directory before four or more unknown entries, if it has at most 32 times as many | 0.16 to 0.21 | The result is discarded; it only fills Ceph's coherent cache |
| 4 | Readers share an entry's read, and wait for a file's first open | An assembly that was just written, 200 users: 0.54 (26ef9488) to 0.06 | A read serves only earlier requests, and a reader makes its own checks after the wait |
| 5 | One lease confirmation for a durable handle's lock or unlock, and for a close with attributes | 2 to 1, for a third of the office's requests | The last check remains, and follows the decision |
| 6 | A reader's open evicts the descriptor of an idle writer that denies writing | Opens 0.09, and a quarter of the messages about capabilities. Only 0.03 in all: listings rose, for an unknown reason | It is the ordinary eviction, with its sync |
| 7 | A stat's last check of the name takes the lookup's answer | 0.01 at saturation | CephFS reuses no inode number |

Change 6 costs that writer's next call a new open. On four nodes at saturation, one pair of runs had 0.47 requests and 155 us of the MDS per request with it, and 0.49 and 175 us without.

## Failed and rejected

| Option | Result |
|---|---|
| One scan compares the names of all readers that wait in a directory, since FUSE serializes their lookups | Built, and dropped. `ceph-fuse` used 214 instead of 294 us per request, but the assembly's p99 was 18.9 against 18.4 s on one host, and 29 and 39 s on four. The lookups were not its limit |
| Omit an open's lookup if the change time is unchanged | A rename need not revoke the file's capabilities, so another host could keep the old time. Not tried |
| Omit its `getattr`, and take the lookup's answer | [That can be outdated](file-request-cost.md#the-attributes-in-a-lookups-answer) |
| Confirm a scan by the directory's times | A host whose clock is behind leaves them as they are |
| Evict every idle writer's descriptor | By estimate a loss: most files have more writes than other hosts' opens |
| One confirmation per compound | Not built. A stat already has one. Listings, renames and deletions have three, but are 3% of the requests, and four paths send a compound's responses early |

## The question for separate machines

On one host the MDS shares its cores with the nodes, and a round trip takes 20 us. So that host shows counts, but not
what a revocation of capabilities or a serial lookup costs. With round trips of milliseconds and an MDS that has its own machine, what part of the
probe's rate do four nodes serve, how long do 800 users load an assembly, and does closing an idle editor's descriptor gain or lose?

Four nodes of 4 cores, Ceph on 8 and the generator on 8, with [the manual's commands](../docs/performance-across-hosts.md#four-nodes). Each run had new mounts. The probe was written anew: 160 threads
open, read, write, create, rename and delete in the office's proportions, with open directories and without any sync, attribute or check. Its assembly is 300 opens and reads in a row per host.

| Three rounds, in this order | 26ef9488 | 4c5e475f | The probe |
|---|--:|--:|--:|
| Requests/s at saturation | 7,100, 5,400, 4,000 | 6,580, 5,340, 6,850 | 9,500, 8,040, 15,720 |
| Withheld from Ceph's machine by the hypervisor | 17, 53, 59% | 48, 51, 42% | 54, 60, 32% |
| MDS requests per request | 0.57, 0.60, 0.62 | 0.47, 0.46, 0.47 | 0.23, 0.21, 0.23 |
| The MDS's processor time per request, us | 185, 172, 213 | 153, 169, 161 | 79, 80, 73 |
| An MDS request's mean time, ms | 15, 30, 58 | 33, 32, 29 | 16, 22, 10 |
| A node's cores: `godwitd`, `ceph-fuse`, the tunnel, idle; third round | 13, 14, 6, 53% | 18, 22, 8, 40% | |
| The assembly's p99, s; of the probe, the last host | 50, 35, 41 | 35, 34, 29 | 5.6, 5.2, 3.8 |
| Its four nodes finished after, third round, s | 38, 39, 39, 43 | 26, 28, 29, 31 | 1.6, 1.7, 2.1, 3.8 |
| Its opens' p50 and p99, third round, ms | 60, 216 | 42, 94 | |

The last node was the one that lost most time to the hypervisor. Earlier, with less of that, 26ef9488 served 8,950 and 7,540 requests/s and loaded the assembly in 23, 30 and 35 s; two intermediate builds
served 6,760 and 8,490, and took 24, 29 and 39 s. **So the counts fell, but no gain in rate or load time is proven**, and the noise left the question about change 6 open. A tree of 20,000 files also has few
refreshes and expired values per request, which changes 1 to 3 reduce. No run had 24 machines.

## What stands in the way

- **The office** is limited by the MDS, which spends twice the probe's time on each request. So the rate is about half of the probe's, although the medians above give 69%. What remains is spread over the promises: an open's
  lookup and `getattr`, the path of a change, a new file's two attributes, and syncs.
- **The assembly** is not limited by the storage. It makes 0.004 MDS requests per request once its files are old. Without lease confirmation its p99 was 22 s, with files of 512 bytes too, and on an exclusive share, whose repeated
  opens make no call, 26 s (one run each). Its 480,000 requests pass one generator's tunnel at under 20,000/s, with half of the nodes' cores idle; that link was not measured by itself. The probe makes 2,400 calls.
