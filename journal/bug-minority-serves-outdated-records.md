# A node that had evicted a majority served its own outdated records

**Found by** the simulator, with seed 1201: a write was refused for a lock that had been released. It was a regression of [the takeover without bounds](bug-stop-beside-two-silent-nodes.md).

**Cause.** Two nodes had suspected the third and taken its buckets over, which it never learned. It then won the eviction, and from the end of their leases served those buckets as its own. The unit test shows that it also granted locks, which they can have granted too.

**Fix.** A takeover is served without bounds only while at least half of the members of the last complete recovery remain, so that the others were no majority. The Spin model was not extended.

**Cost.** Beside a silent majority, a stop loses its sessions again unless the fences succeed within its 30 s.

**Test.** `IsolationTest.SoleMemberServesNoneOfItsOwnRecordsBesideUnfencedNodes`.
