# A save published a private file after a change of its directory

**Found by** an independent tester (a model) of permissions: an entry was added to the directory during a `put`, and every reader of the directory could then read the file.

**Cause.** A source counted as having its initial permissions only if they equalled what the directory passes on now.

**Fix.** An inherited DACL is stored with a bit that any later change clears. The control bit "DACL defaulted" means that, but Samba showed it to clients, so it is in the header's reserved byte. A file without a stored descriptor has no
such bit, and takes the target's permissions whenever its own may be wider. Always taking the target's was rejected: it would publish a draft that its user has made private.

**Test.** `test_save_stays_private_after_a_change_of_the_directory` in `tests/integration/permissions/test_private_files.py`.
