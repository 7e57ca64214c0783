# A save that renames the document and creates it again published it

**Found by** an independent tester (a model) of permissions, with vim on a Linux mount.

**Cause.** A creation took only the creation time from a recently removed name.

**Fix.** If the same user has renamed that name's file within 15 s, and the new file would allow more, it takes that file's permissions as in a replacement. A creation after a deletion, or with a requested descriptor, is unchanged: that is how users reset permissions.

**Cost.** An unrelated file that gets such a name within those 15 s is restricted too.

**Test.** `test_save_that_creates_the_document_again_keeps_it_private` and `test_save_that_creates_the_document_again_keeps_its_mode`.
