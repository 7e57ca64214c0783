# Linux 6.12 loses updates and zeroes saved data

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** Linux 6.12 without `cache=none` sends no write at an unlock, zeroes the rest of a page at a write with `O_SYNC`, and
can read zeros after an append, also with Samba.

**Cause.** Defects of that kernel's page cache, which Samba shows too. The zeros after an append remain for an open for writing,
and for Kerberos mounts, which name no version; those have no test. Instead of losing an update, a read under the lock failed with
`EIO` in 2 of 4 runs. One kind of [buffered write](linux-buffered-write-replaces-save.md) is still collected by no break.

**Open.** Other lease grants [did not avoid them](../linux-client-defects.md). `cache=none` does.

**Expected failures.** `test_linux_6_12_loses_no_update_under_a_lock`, `test_linux_6_12_synchronous_write_keeps_its_page`.
