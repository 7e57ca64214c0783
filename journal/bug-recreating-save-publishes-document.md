# A save that renames the document and creates it again published it

**Found by** an independent tester (a model) of permissions, with vim on a Linux mount.

**Cause.** A creation took only the creation time from a recently removed name.

**Fix.** If the same user has renamed that name's file to a backup (`~` or `.bak`) in the same directory within 15 s, owns it or can read and write it, and the new file would allow more, it takes that file's permissions as in a replacement. A creation after a deletion, or with a requested descriptor, is unchanged: that is how users reset permissions.

**Cost.** An unrelated file that gets such a name within those 15 s is restricted too.

**Test.** `test_save_that_creates_the_document_again_keeps_it_private` and `test_save_that_creates_the_document_again_keeps_its_mode`.

**First attempt.** Any rename counted. A tester (a model) showed that staging names, git's lock files and moved scans then passed their entries on, even after a revocation
(`test_creation_continues_no_document_without_a_backup`). Taking a backup's wider entries too was rejected: the new file may be unrelated.
