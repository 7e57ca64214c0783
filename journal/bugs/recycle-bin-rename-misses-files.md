# The rename into the recycle bin missed files, and refused deletions

**Found by** an independent test of [that fix](recycle-bin-entry-precedes-deletion.md), which introduced all of these. No release had them.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| Beside a node of 0.4.0, one handle cancels a deletion while another has delete-on-close | The file was destroyed | The cancellation removed the link that both deletions shared | A cancellation keeps it until the upgrade is finalized |
| A deleted file is replaced while it is open, and its node dies | The file was destroyed | Only the last close moved the hidden link, and the intent ends with the name | The replacement links the file into the bin |
| The directory of such a file is removed before its close | The file was destroyed | The bin waited for that directory, to copy it | The entry goes into the day's directory |
| A project quota is full, or a file has a hard link in another project | `DISK_FULL` or `NOT_SAME_DEVICE` | Only the project's own bin was tried | The share's bin takes the file |
| A directory's attributes fill ext4's block | `DISK_FULL` for the empty directory | Its copy also stores the original's file ID | The final copy omits that |
| A quota's directory is renamed while its bin has no day's directory | That bin was never removed, and a test of the expiry failed at random | The search recognized a bin only by such a directory | Its marker counts too |
| A full quota has space for its bin, but not for the user's directory | That bin was never removed | Only the day's directory added it to the index | That failure does too |

A search for the hidden link in the replay of the deletion failed: by then, no intent exists.

**Cost.** A replaced file is still lost if its nodes die between the replacement and its answer. Like any replaced file, it then needs a snapshot.

**Test.** `CancellationKeepsTheEntryOfAnotherHandle`, `test_inner_bin_expires_after_its_directory_is_renamed`, `check_deletion_in_a_full_quota` in `tests/kernel/test_nested_quotas.py`, and the tests of replaced files, of
another project and of full attributes in `tests/integration/permissions/test_recycle_bin_entries.py`.
