# A host with 0.3.0 took an upgraded cluster over

**Found by** an independent test of upgrades. A host that was off during the upgrade returned, and took over when the upgraded nodes crashed. It kept them out, showed each user all home directories, and deleted past the recycle bin.

**Cause.** 0.3.0 ignores the cluster version, and the upgrade stored nothing that it refuses.

**Fix.** A view of cluster version 5 has file format 2, which every earlier release refuses. A takeover from 0.3.0 has no way back, so it sets the latest version at once.

**What remains.** 0.3.0 and 0.4.0 decode the cluster log alike, so no entry is refused by one and accepted by the other. A cluster that 0.4.0 has upgraded is therefore protected from `finalize-upgrade` on.

**Cost.** After that command, 0.4.0 refuses to start with a message about the format, not about the version.

**Tests.** `ViewHasTheFirstFormatOnlyUntilTheUpgradeIsFinal`, `ProgramWithoutTheCurrentVersionWaitsUntilAllNodesHaveStopped`.
