# A share on a `soft` NFS mount was served

**Found by** an independent review of the manual, which forbade the option but named no check.

**Cause.** Nothing read the mount's options. Such a mount fails a write that can still land after a later one.

**Fix.** A node refuses a share or a cluster directory whose NFS mount has `soft` or `softerr`. It cannot see an `async` export, or the settings of MooseFS.

**Test.** `NfsMountTest.MountThatCanAbandonWritesIsRefused`.
