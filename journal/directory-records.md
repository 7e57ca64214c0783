# Names in memory

## The problem

A name was resolved on the storage from the share's root and verified after its claim, and an absent
name cost a scan of its directory. On storage with 0.5 ms per call, six nodes served 4,500 of 37,500
requests/s, at 14 calls and 5.4 ms of processor time each. Four fifths of that time was the kernel spinning in
`d_alloc_parallel`: all threads looked up one absent spelling of the top directory, and FUSE serializes
those. Nobody had guessed that; the suspects were thread switches and `listxattr`.

A probe that made only the storage calls of `office-peak`, on four hosts with `ceph-fuse`, reached 4,400
requests/s without a name cache and 10,500 with names cached for 10 s. With libcephfs it reached 15,200.

## Where names are cached

| Option | Verdict |
|---|---|
| Directory descriptors on each node | Removes only the calls for the path, and listings make most calls. Kept as a part |
| Attributes by inode and change time | Wrong on CephFS, where a host with a slow clock changes a file without advancing that time |
| Whole directories on each node, under read delegations | No round trip, but a silent node delays every create in each directory that it has listed |
| A record at the directory's master, with shared, modifying and exclusive name claims that also replace name locks and the verification of opens | The first plan, and model-checked. Its claims must survive takeovers with bounds for a silent node, so it needs a second takeover protocol, or a second kind of table in the first. A silent node's shared claims also delay others' renames. And a data open must reach the storage after its grant anyway, which verifies it for free |
| **A record at the master that is only a cache** (chosen) | Exclusion stays with name locks and link states. A claim only says "do not cache this", so a master that lacks one node's claims caches nothing instead of waiting. It costs a create one more round trip, and keeps the creation marker and the barrier for directory renames |

## Who makes the storage calls

Saves per second in one directory on `ceph-fuse`, by the probe:

| Caller of a change | 4 users | 16 | 64 | 16, while each host reads |
|---|--:|--:|--:|--:|
| Each requester (chosen) | 22 | 43 | 37 | 33 |
| The directory's master, with a shared directory sync | 22 | 25 | 26 | 9 |

The guess was that one host would win, because hosts would stop revoking each other's capabilities. It
lost, probably because the kernel serializes one mount's changes of a directory. It also fails the
isolation property in a model: a request whose call a silent master may have started must wait until that
master is fenced.

The requester also makes the *reads*, which the first plan gave to the master. A master whose volume is
blocked or unmounted would have failed one directory in N for everybody, so the requester needed that code
anyway. The master is thus a pure state machine, and no message carries a path. The price is that a scan
crosses the network, in parts of 2,048 names, and that a dead node's values must be distrusted.

## What was not obvious

- Only two things in a record are facts: values, and absence after a complete scan. An entry is a mere
  candidate. So an old scan may bring back a deleted name, and no tombstone is needed.
- "Absent", read from the storage, is not final even for a name that has no claim: a change of case can
  begin after the master's answer. The requester asks again with that answer's stamp. A test that changes the
  case before every read starved this loop, so its second failure takes the name lock.
- A recall can cross a release and a new request for the same hold, and its acknowledgement would then end the
  new hold. A node therefore runs one load per name at a time, and a recall voids the load in progress.
- A hold on a name that does not exist yet gets no recall from the `mkdir`, which must not wait for a silent
  node. The holder verifies its read instead.
- In the Spin model, granting claims before the markers was harmless with three nodes: the new master's own
  confirmation updates the second one. It takes four.
- A sole member seemed to need no confirmation, because a takeover needs a majority. But a node that is cut off
  can evict that majority through the log, without ever learning that it was suspected. It then served values
  that were five seconds out of date, in one simulator seed of several thousand. The model has no evictions.
- The simulator found a page that listed one name twice, when a scan overlapped a change of case.
- `share refresh` needs two rounds: after one, a node can have cached a path again from a master that had
  not yet discarded it.
- On a local file system a `statx` costs less than a message, so a lookup tries the storage first. Direct
  changes then also stay visible to opens at once.

## Expiry

With 10 s for names, most of `office-peak`'s directories expire between two uses: the median one is used
every 8 s in the whole cluster. Refreshing at a use shortly before the expiry therefore helps only directories that are hot
anyway. Refreshing everything that was used in the last minute would make a backup that walks 2,000
directories per second cause about 17,000 scans per second. So an item is refreshed only once it is used at
over half of its age.
