# A hard link to a temporary file published a private file

**Found by** an independent tester (a model) of permissions: another user linked the editor's temporary file, and the saved document kept the directory's permissions.

**Cause.** A source with several names was no save, so that nobody could change another user's file through a link.

**Fix.** It is one if the user may change the source's entries, as its creator may. It then gets only what both files allow, because
its other names share the result; giving it the target's permissions, as the first fix did, published them.

**Test.** `test_save_stays_private_if_its_source_has_another_link` in `tests/integration/permissions/test_private_files.py`.
