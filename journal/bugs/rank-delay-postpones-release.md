# A delay of 3 s per rank postponed a release

**Found by** an independent test of [the limit on proposers](competing-appends-delay-release.md), with 12 nodes and one FUSE mount per node. No release had it.

**Symptom.** A lock's holder hangs while the members with the lowest IDs renew their leases, but append slowly or not at all. The seconds until the release, one run each:

| Holder | Storage of the first survivors | Before the limit | With it |
|---|---|--:|--:|
| Not the master | No fault | 3.4 | 3.4 |
| Not the master | 7 cannot link an entry | 5.5 | **17.5** |
| The master | 8 cannot link an entry | 3.4 | **18.4** |
| The master | 8 need 0.2 s per call | 3.3 | **35.8** |
| The master | 5 get no answer at all | 3.4 | 6.1 |

**Cause.** From the fifth member on, each waited 3 s longer than the previous one. The rank depends on the ID, not on the speed of the storage. A slow member
that won also became the master, and appended the later views of the failover.

**Fix.** The limit is reverted: all members propose an eviction within 0.3 s, and a declaration of death within 1 s.

**Rejected.** One common delay for all later members. It would still add 3 s to such a failover, for a gain that was never measured.

**Cost.** The survivors compete for the log again, and on a full volume [for the reserve](competing-proposals-exhaust-reserve.md).

**Test.** `ReleaseIsInTimeIfOnlyTheLastSurvivorCanAppend`.
