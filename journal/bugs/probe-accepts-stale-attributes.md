# The test between nodes accepted MooseFS, which caches attributes and sizes

**Found by** an independent test of MooseFS 3.0.117 with the manual's settings. A stream's write zeroed saved bytes, a denied user read a file, and a node missed a truncation.

**Cause.** The probe used no extended attribute, and only enlarged its file.

**Fix.** The partner now shortens a file that the initiator keeps open, and changes an attribute of it. Marker files say which changes were made, so a partner of release 0.4.0 passes. No option makes MooseFS pass, and it also loses synced data in a power loss, so the manual no longer lists it.

**Cost.** About 15 more calls per probe.

**Test.** `IdleWriterProbeTest`.
