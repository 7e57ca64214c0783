# Connections to a blocked volume delayed the other volumes

**Found by** an independent test of a stalled volume with 100 shares.

**Cause.** A tree connect's descriptor permit had no volume key.

**Fix.** It has one, so a volume takes at most three quarters of the permits.

**Cost.** None.

**Test.** `ConnectionsToABlockedVolumeLeaveDescriptorsToOthers`.
