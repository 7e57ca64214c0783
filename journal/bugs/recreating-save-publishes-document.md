# A save that renames the document and creates it again published it

**Found by** an independent tester (a model) of permissions, with vim on a Linux mount.

**Cause.** A creation took only the creation time from a recently removed name.

**Fix.** If the same user has renamed that name's file to a backup (`~` or `.bak`) in the same directory within 15 s, owns it or can read and write it, and the new file would allow more, it takes that file's permissions as in a replacement. A creation after a deletion, or with a requested descriptor, is unchanged: that is how users reset permissions.

**Other backup names.** A second tester (a model) showed that a backup named `.old`, `.orig` or `.tmp`, or in another directory, still published the document. Those names now count too.
After any other rename the new file may be unrelated, so it gets only what both the directory and the renamed file allow. Its creator keeps the directory's rights, it takes no read-only mode, and its
entries do not count as chosen. That answers each find of the first attempt. A file with only inherited entries that was written within 15 s passes nothing on: after a change of the directory, a job that reuses
a staging name would otherwise keep the old limit for good. The repetition of an interrupted creation follows the same rules.
`test_creation_after_any_rename_keeps_the_document_private` and the four tests after it cover this. They replace two cases of `test_creation_continues_no_document_without_a_backup`, which required the leak.

**Cost.** An unrelated file that gets such a name within those 15 s is restricted too, and can pass that on in turn. After a rename to no backup name, an account that the directory admits only
through a group loses its entry, since memberships are unknown.

**Test.** `test_save_that_creates_the_document_again_keeps_it_private` and `test_save_that_creates_the_document_again_keeps_its_mode`.

**First attempt.** Any rename counted. A tester (a model) showed that staging names, git's lock files and moved scans then passed their entries on, even after a revocation
(`test_name_of_a_moved_file_widens_no_access`). Taking a backup's wider entries too was rejected: the new file may be unrelated.

**Open.** A document that is private only by inheritance, and was written within 15 s, looks like a staging file, so its rename to no backup name still publishes the next version
(`test_creation_keeps_a_new_document_private_that_only_inherited`). Restricting it would let one change of a directory lock new users out of a job's output for good.

**Superseded** by [one rule](../save-permissions.md), which also ends what is called open here.
