# Proving that a name is absent

[Directory records](directory-records.md) have since replaced the mechanism that this entry describes.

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

## Option 3 was wrong

It assumed that any later change alters the directory's change time. On CephFS that time comes from
the changing client's clock and only moves forward. With one host 5 s behind, a new file stayed missing
from another node's listing, and its name could be created again in another case.

No answer about a change through the cluster now depends on a timestamp. A small directory is scanned
for every proof of absence, and a large one always pulls the members' logs (option 6), even if its
change time is unchanged. The time intervals remain only as an early sign of a direct change.

To keep wrong-case paths cheap, a lookup first tries the spelling in any old scan. The storage verifies
it, so its age does not matter: five lookups of `DIRECTORY/FILE` take two scans instead of ten.

The resolver was recursive, with a copy of the path and a lookup object at each level: 256 stats of an
absent path with 2,000 names took 4 GiB. It now continues in the deepest directory that exists. The
same batch takes no measurable memory, and a path whose first name is absent fewer than ten calls.

## Names that Windows cannot express

Such names were left out of listings, so a backup missed them and their directory could not be deleted.

| Option | Objection |
|---|---|
| Short names derived from a hash | Unreadable, and the reverse mapping needs a scan as well |
| Translate private-use characters in both directions | Linux clients have already stored names with those characters, which would become unreachable |
| Show the escaped name, and treat it as one more spelling | Two stored names can have one escaped form, but only by direct access. Chosen |

The case fold maps a forbidden character to its escape, so lookups, name locks and patterns needed no
other change, and a name that needs no escape costs nothing more.

## Listings while names change case

Pages were ordered by stored name, and a scanned name that no longer existed was skipped. Renaming 60
files to upper case during a listing omitted those not yet returned. Pages are now ordered and continued
by folded name, and an absent name is searched in its other spellings. The cursor marks the rare entry
that an equivalent name follows; counting spellings in the next scan instead would skip the second one
whenever the client had deleted the first.

On network storage the scan itself has several parts, and a rename through another mount between two of
them omitted 3 of 34 renamed files. Reading the members' change logs after each scan would have cost every
listing two polls of all nodes. Instead a page holds one shared lock of the directory, which only a change of
case takes exclusively. A lookup needs only the lock of its own name, which ignores case. It costs one
round trip per absent name on such storage. Its descriptors are closed if the wait exceeds 5 ms, since otherwise
a silent node could exhaust them.
