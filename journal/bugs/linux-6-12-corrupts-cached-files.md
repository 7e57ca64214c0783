# Linux 6.12 loses updates and zeroes saved data

**Found by** an independent test (a model) of Linux's clients.

**Symptom.** Linux 6.12 without `cache=none` sends no write at an unlock, zeroes the rest of a page at a write with `O_SYNC`, and
can read zeros after an append, also with Samba.

**Cause.** Defects of that kernel's page cache, which Samba shows too. The zeros after an append remain for an open for writing,
and for Kerberos mounts, which name no version; the latter have no test. Instead of losing an update, a read under the lock failed with
`EIO` in 2 of 4 runs. One kind of [buffered write](linux-buffered-write-replaces-save.md) is still collected by no break.

**Fix of the zeroed page.** `netfs_advance_writethrough` leaves the partial page dirty, and its second write lacks the record of the valid part. No grant changes that. The node now
refuses a write that repeats the end of the previous write of one of its lease's handles with `O_SYNC`, if its only effect would be to replace data with zeros. The
program's bytes are stored by then, but it gets `EIO`. A program that intends such a pair of writes gets one error, and its repetition succeeds. Ignoring the second
write would spare the first program its error, but give the second a wrong answer. The check reads the page only after such a pair. It misses `RWF_SYNC`, which
the open does not show, and a kernel that does not clear new pages.

**Open.** No grant makes an unlock send its writes. These are the paths of `cifs_strict_writev` in 6.12.124:

| The inode has | A write | Why that does not help |
|---|---|---|
| Write caching | Is buffered, and its locks are local | A second client's open must break it, and only an open's response lets the client cache locks again |
| Read caching | Is sent at once | `cifs_setlk` drops read caching before each lock, and `cifs_oplock_break` drops it again if a notification restores it beside a lock |
| Neither | Is buffered | Only a break sends it |

At a break, the client writes its pages and then takes the semaphore that `smb2_unlock_range` holds until the unlock is answered. It sends nothing in between. So a node cannot know that it has
all pages before it answers. If it answered first and released later, it would refuse locks and reads after a completed unlock, also for mounts with `cache=none`, which are correct now and send the same requests.

**Tests.** `test_repetition_of_a_synchronous_write_zeroes_no_data`, and `test_linux_6_12_synchronous_write_keeps_its_page` in tests/kernel.

**Expected failures.** `test_linux_6_12_loses_no_update_under_a_lock`, `test_linux_6_12_writer_reads_no_zeros_after_an_append`,
`test_linux_6_12_synchronous_write_succeeds_and_keeps_its_page`.
