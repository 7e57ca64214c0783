# A large stream could not be changed on CephFS

**Found by** an independent tester (a model) of CephFS.

**Symptom.** A stream of 40,000 bytes could be written once, but a change of one byte gave `DISK_FULL`.

**Cause.** Without `XATTR_REPLACE`, the metadata server counts the old and the new value against its 64 KiB.

**Fix.** A write of an extended attribute that gets `ENOSPC` is repeated with that flag.

**Test.** tests/storage/test_cephfs_streams.py.
