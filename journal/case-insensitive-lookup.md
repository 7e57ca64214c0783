# Proving that a name is absent

## Problem

The storage is case-sensitive, so `ENOENT` does not show that a name is absent: it may exist in
another case. Every not-found open and every creation needs the directory's whole name set. In
`office-peak` that is about 9,400 not-found opens per second, and up to 3,000 creations. Scanning
each time also makes filling a directory quadratic.

## Options

1. **Cache a scan while the directory's change time is unchanged.** Wrong with coarse timestamps: a
   change in the same tick as the previous one leaves the time unchanged.
2. **Trust a scan only if the change time is old.** Compares the storage's clock with the node's,
   which no other rule does.
3. **Trust a scan only if it began one timestamp resolution after this node first saw that change
   time.** The storage's clock has then left the tick, whatever its offset. The resolution is bounded
   from the timestamp's trailing zeros. Costs a second scan of an idle directory. Chosen.
4. **Push each new name to all nodes.** 46 messages per creation on 24 nodes, and a silent node stops
   every creation.
5. **Give each directory an owner that holds its index.** Adds a round trip to each not-found open,
   and its announcements need their own recovery.
6. **Pull.** Each node keeps its last 4,096 directory changes, each with the directory's change time
   before and after. A node with an outdated scan asks all members for those of one directory.
   Chosen for directories of at least 4,096 entries.

Pulling needs no recovery, because a scan is always a valid fallback: after a view change, a 50 ms
timeout or an overflowed log. Creators wait for nobody. Changes from different nodes need no order,
because only additions are applied and each candidate is verified on the storage. The time intervals
must join without a gap, which detects programs that bypass the cluster, except within an interval
or its tick; a scan after 10 s bounds that case.

## A scan is not a snapshot

The simulator lists a directory atomically, and `readdir` does not. On ext4, with 3,000 files and
one name renamed between `case` and `CASE`, 2 of 2,707 lookups of `Case` found nothing: the entry had
moved into the part of the directory that was already read. tmpfs missed none of 3,243. The listing
now grows its buffer until one `getdents64` call, which holds the directory's lock, returns
everything. Creations were never affected, because they hold the name lock.

## Lookups that race with renames

The test of that case once timed out under TSan. A lookup scans, then opens the name that it found,
and a rename between the two sends it back to the scan. A simulation in which every rename wins
(`CaseChangeTest`) showed that the timeout was no accident, and reading the code found two wrong answers:

| Defect | Fix |
|---|---|
| A lookup starved: after 64 scans it failed with the retryable error | After one lost race it takes the name lock, shared. The lock's key ignores case, so one more scan suffices |
| In a large directory a name that was renamed and renamed back was not found: both spellings had been tried | The name is absent only if no spelling was added while they were tried |
| In a large directory, creating `FILE` after deleting `file` created `file`, the last spelling tried | An absent entry gets the requested spelling back |

Scanning and opening in one job was rejected: a rename that waits for the kernel's directory lock runs
right after the scan. A lookup that already holds a name lock takes no second one, since that could
deadlock; only a parent directory's case can change under it.

## What it does not solve

The first guess was that a per-node cache would serve `office-peak`. By arithmetic it cannot, if
the load is even: each of 1,000 directories changes 3 times per second, and each node looks up an
absent name in it 0.4 times per second, so most scans are outdated before their second use. A poll
of 24 nodes takes 92 socket calls of about 6 us, which is no cheaper than scanning 1,000 names.
Small directories are therefore scanned again, and the scan builds no hash table and sorts nothing.
The threshold of 4,096 comes from this estimate and has not been tuned. If scans dominate a profile
(counter `files.directory_scans`), try option 5.
