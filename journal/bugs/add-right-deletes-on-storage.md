# The right to add a file allowed deletions on the storage

**Found by** an independent tester (a model) of other testers' leads: a program with the UID of a user who could only add files removed another's file.

**Cause.** That right became POSIX write access to the directory, which includes removal.

**Fix.** Such a directory gets the sticky bit, before the write access. Dropping the write access would keep Samba from creating files there for users with `modify`, which
lacks `delete-child`.

**Cost.** A program on the storage can no longer remove other users' files there without `delete-child`, even if each file would allow it.
That also [broke renames in Samba](sticky-bit-blocks-samba.md).

**Test.** `test_right_to_add_a_file_deletes_none_on_the_storage` in `tests/integration/permissions/test_private_files.py`.
