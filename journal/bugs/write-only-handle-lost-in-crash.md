# A handle without read access was lost in a crash

**Found by** an independent test of permissions. A drop box's user could not reconnect.

**Cause.** The restoration found the file by an open that needs the right to read attributes.

**Fix.** That open checks no access. The reconnection still checks the handle's own.

**Test.** `test_user_who_can_only_write_reconnects_after_a_crash`.
