# What the file service costs a request

## Profile

In `office-peak` on 24 nodes, file system calls took 13% of the nodes' processor time: `openat2` 4.3,
`statx` 3.7, `getdents64` 1.6 and `close` 1.5. Their largest entries are the kernel's name lookup and
directory walk, probably cache misses, since each file is used rarely. No function of `src/files` or
`src/sessions` reached 0.4%. Sockets took 37%.

**Wrong guess: that rare long operations make the p99.** One record loop of a six-node cluster was
sampled every 100 us. Its 22 longest periods without a poll or a receive lasted 2.1 to 3.0 ms, and
each was a mixture of many requests, with `send` a third to a half of it. None was one scan, listing
or vacuum. Long iterations come from queueing, so what matters is how many of them a request needs.

## Fewer iterations per request

A short job ran after an iteration's flush, and its completion in the next iteration. An open has two
jobs. Three alternating runs, with 200,000 files; the hypervisor disturbed the first, and the tails
follow it more than the variant. The ratio to a lock of the same run shows the effect.

| | Jobs after the flush | Before the flush (chosen) | Between two flushes |
|---|---|---|---|
| `office-peak` open p50 / lock p50 | 1.13, 1.18, 1.16 | 1.02, 0.99, 0.96 | 1.07, 1.05, 1.07 |
| Open p50, ms | 2.14, 0.61, 0.59 | 0.83, 0.63, 0.50 | 0.58, 0.52, 0.94 |
| Open p99, ms | 28, 6.6, 3.6 | 21, 7.4, 2.9 | 12, 5.3, 6.5 |
| Lock p99, ms | 26, 6.0, 3.2 | 21, 7.4, 2.8 | 12, 5.1, 6.1 |
| One client's open, us | 226, 169, 162 | 150, 156, 157 | 161, 176, 176 |
| `private-files`, 1,000 requests/s | 324, 571, 628 | 548, 561, 615 | 615, 587, 503 |

An open's latency now equals a lock's, which uses no storage. The price is that a job that blocks
delays its iteration's responses until the watchdog has moved the loop, by at most 2 ms.

## Other changes

| Change | Gain by itself |
|---|---|
| The thread keeps a user's group until it creates a file as root | Switching to a user and back takes 5.2-6.0 instead of 11.6-12.0 us, in a loop of those calls. The benchmarks run as root, and do not switch |
| Directories above 384 entries, not 1,536, are scanned in the pool | Beside 200 not-found lookups per second in changing directories of 1,000 entries, the p99 of a lock and unlock was 0.59-0.78 instead of 0.65-0.87 ms. That is within the noise; the runs did not alternate |
| `fchmod` instead of `/proc`, no pool thread for a file's delete check, fewer allocations in a scan | Each under 0.5% of the profile; not measured alone |

## Rejected

| Option | Reason |
|---|---|
| Probing a new file's directory in parallel with its name lock | Omitting the probe altogether gave an open p99 of 0.99-1.01 times the lock's, against 1.00-1.06 |
| Caching directory descriptors | A rename that bypasses the cluster would no longer be visible to the next request |
| Not reading the directory's metadata for a stat | An estimated 0.1% |
| Keeping the user's ID between jobs | Up to 3 us more, but all other code of the loop would run as an arbitrary user |
| Trusting a first scan because another file has a later timestamp | Assumes that one clock stamps all files |

## The attributes in a lookup's answer

FUSE answers a lookup with the file's attributes, so a `statx` that accepts the cached ones saves a request, and
the coherence probe found them current on every mount. Under load on `ceph-fuse` they were not: 36 of 54,000
stats had a size from before a truncation on another host. We first suspected the metadata server, and added syncs
around the truncation, but forced stats were never stale with or without them. Without Godwit, 421 of 11,815
cached reads were stale, and none of 9,139 forced ones. A probe cannot find a race that is this rare.

We then kept the saving for clusters with one mount, which was wrong too: the kernel ignores a lookup's attributes
while the file is being truncated, so 633 of 800 such reads had the time from before the previous write. Every
stat is now forced. It might be saved for a new file or where only the identity matters, which would
take two calls off a create.
