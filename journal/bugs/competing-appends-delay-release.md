# Competing appends delayed a release beyond 15 s

**Found by** an independent test, [on 24 machines](../faults-at-full-size.md#failovers).

**Symptom.** On CephFS under load, the recovery master's host goes silent. Its locks were released after up to 18.6 s, although it was fenced
after 4.5 s. The declaration of its death waited for the storage.

**Cause.** Every host caches the state of `log/`. Each `link` and each listing there waits until all of them have given that up or got it
back, which took 0.4 to 1.5 s with a few slow hosts. Two things made many such steps:

- All 23 survivors proposed the eviction within 0.3 s, and later the death. The losers' listings and links went on for seconds after the winner's.
- When an entry's temporary name is removed, the metadata server moves its inode to `log/` by an internal rename. That blocked the directory for up to 6.6 s.

**Partial fix.** A view with an evicted node keeps its temporary name until it is compacted. All survivors still compete.

**Reverted.** Only four members proposed at once, and the others followed 3 s apart. That [delayed other releases](rank-delay-postpones-release.md) by more.

**Wrong guess.** That the race or the rename is slow by itself. A script with the same calls on 24 further mounts needed at most 0.7 s per entry.
Those mounts were idle; the nodes' mounts answer a revocation behind their other requests.

**Not proven.** A control run of the old build on faster machines had the same total times as one with both changes. The kept names alone were not measured.

**Cost.** `temporary/` has a few more names.

**Test.** `OnlyPublishedEvictionKeepsItsTemporaryNameUntilItIsCompacted`. It counts names; only the large runs show the time.
