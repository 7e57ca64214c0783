# Directory leases

## Problem

Without a lease on a directory, Linux lists it again for each `readdir`, and Windows keeps a listing for 10 s
whatever happens to it. All 18 of smbtorture's `dirlease` tests failed. The constraints pull apart: a change in a
directory without leases must cost nothing, a silent node must not freeze a popular directory, no break may be
lost silently, and a direct change on the storage must still be visible within `--max-cache-age`.

## Who knows of a lease

| Option | Why not |
|---|---|
| A subscription of the notifier, which every node has | With 24 nodes, a lease costs 46 messages to start and 46 to end, and its grant waits for every member |
| Only the caching entry in the directory's file record | A change of an entry does not pass that record, so each would need a further round trip |
| **A registration in the directory's record of names** (chosen) | |

Every change already claims its entry at that record. The claim's grant has one more bit, and only a claim with
that bit reports. A registration is refused while a claim without it exists, so no message ever has to tell a
claimant that a lease has appeared. That also denies leases in a directory with a file that is written
continuously, where they would be useless.

The file record's caching entry is used too, unchanged, for handle caching: share conflicts, renames and deletions
break it as they do for a file.

## When the break is sent

| Option | Why not |
|---|---|
| At the claim, before the change | The client lists again at once, and caches the old state. Many claims change nothing: a refused creation, a cancelled deletion |
| Only at the release | The handle of a new file keeps its claim for as long as it writes. And Linux names no parent key, so `touch x; ls` needs the break before the answer |
| **Directly after the change, and by default at the release** (chosen) | |

The default makes a forgotten call cost a late break, not a missing one: a replayed intent, a failed creation and
a DFS link needed no code.

For a client's own change, smbtorture expects Windows' order: the response, then the break. So a break on the
connection that has requested a rename, link or close follows that response, by 100 ms at most. Linux gets it first.

## No change waits

A write of a file waits until the holder's node has sent the break. For directories that would let one silent node
delay every save in every directory that its clients have listed, until its death. It would gain nothing, because a
silent node tells its clients nothing either way. Instead **a lease is valid only while all nodes stay
present**. A suspicion, a death, a join or a takeover breaks them all, so nothing is reported to a new master, and a
report that died with its node does not matter. The price is that a failure ends all directory caching until the
node has returned or is dead. Breaking only the moved buckets at a join was not built: most leases last under 10 s anyway.

**Wrong guess:** that a lease can end with its epoch. A drain appends a view, so it broke every lease that it was about
to move. Only a change of a node's presence can lose a report, and only that now ends them.

**What went wrong:** a node that is partitioned from its peers never learns of their suspicion. It kept its clients'
leases until its restart, and the fault checker saw listings that were 2.4 s out of date. It now breaks them when the probes stop.
A single failed link delayed a break too: by 3.0 s in a partial partition, and by 4.5 s
when only its TCP connection was dead. The report waited on that link, to the master or from it, and the holder cannot tell that from no change. A suspicion
needs other nodes' votes, which still hear both ends.

| Option for an unacknowledged report | Verdict |
|---|---|
| The holder ends its leases when a heartbeat is late | Heartbeats use another connection, and the failed link can be between two other nodes |
| The sender tells all nodes, through a third, to grant no directory lease until it is delivered | It needs a state with an end, and costs all leases for one report |
| **The sender repeats the report through other members** | Chosen. A repetition is harmless, so it needs no state at the recipient |

## Direct changes

| Option | Storage calls for 60,000 leased directories | Verdict |
|---|--:|---|
| Keep scanning each, and break on a difference | About 36,000 per second | As many as the whole office's requests |
| Compare each directory's times every 10 s | 6,000 per second | The times at the scan are unknown, a client's own changes alter them, and sizes need an expiry anyway |
| **Break when the oldest listed fact expires** | 0 | Chosen |

The numbers are estimates. The expiry counts from the master's scan, not from the grant, which would double the
promised age. So with the defaults a lease that has been listed lasts up to 10 s: Windows gets a coherent cache for
about as long as it had an incoherent one. A share with exclusive storage access has no such limit.

## Moves

The file lease's protocol, in which the destination registers before the source's last step, needs a further round
trip of the source to flush the breaks in transit. A version in the record needs no wait: the destination asks for
it after the move, and breaks the lease if it differs from the source's.

**Wrong guess:** that a destination that is already registered can compare with its own version. Its own report can
be in transit, and the master's echo of it breaks nothing. The model has that as `IMPORT_VERIFIED_LOCALLY`.

## Storms

Each broken lease counts towards the limit of a file's breaks. With 800 holders on 24 nodes, the first change of a
save sends 24 messages and 800 breaks, every node ends its registration, and for 30 s the directory gets no lease, so
the rest of that save and the next ones cost nothing.

## Linux

100 listings of a directory with 50 files take 34 requests with leases and 1,610 without (`tests/kernel`, one run).
When another client renames a directory, Linux can find one inode under two names and stop using the server's inode
numbers. It does so without leases too.

- It asks for read caching only, and yet keeps the handle until a break. Its own `mv` of a parent directory, and
  another client's `rm -r`, would then fail. It gets handle caching too, so those wait for its close.
- It caches what it has listed through a second handle without a lease. So any listing on a node limits all of that
  node's leases on the directory.
- It serves the directory's own attributes from the lease, so a change of those breaks it. MS-FSA does not require that.
