# A new ticket ended its session while the cluster's volume was full

**Found by** an independent test of Active Directory, after the user had joined a new group.

**Cause.** The logon failed with the commit of that group's GID, which is optional.

**Fix.** A known account logs on even if that commit fails. Its rights belong to SIDs, so neither the GID nor a new name is needed.

**Cost.** None.

**Test.** `KnownUserWithANewGroupAndNameLogsOnWhileTheVolumeIsFull`.
