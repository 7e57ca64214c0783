# Linux's fallocate filled holes with random bytes

**Found by** an independent tester (a model) that tried scenarios from public bug reports.

**Symptom.** `fallocate` over two holes of a sparse file left random bytes in the second, but only on an encrypted session.

**Cause.** The client asks for the allocated ranges, and writes one buffer of zeros to each hole. It encrypts a request in place, so
its later writes carry the ciphertext of the earlier ones as their data. The node cannot tell those from other writes.

**Fix.** That query gets `NOT_SUPPORTED`: from Linux, encrypted, for at most 1 MiB, and with space for several ranges. `fallocate` then
fails with `EOPNOTSUPP` and changes nothing. Encryption stays the default, and turning it off would not have protected a mount with `seal`.

**Cost.** `FIEMAP` for at most 1 MiB fails on such a mount too. `SEEK_HOLE` asks for one range, and is not affected.

**Test.** `test_fallocate_over_holes_changes_no_data` in tests/kernel/test_smb_client_defects.py.
