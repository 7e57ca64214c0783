# A save published a private file after a change of its directory

**Found by** an independent tester (a model) of permissions: an entry was added to the directory during a `put`, and every reader of the directory could then read the file.

**Cause.** A source counted as having its initial permissions only if they equalled what the directory passes on now.

**Fix.** An inherited DACL is stored with a bit that any later change clears. The control bit "DACL defaulted" means that, but Samba showed it to clients, so it is in the header's reserved byte. A file without a stored descriptor has no
such bit. Always taking the target's permissions was rejected: it would publish a draft that its user has made private.

The first fix gave the target's permissions to every source with that bit, or with a wider mode. A tester showed that this published a private file that was moved or linked into
the directory, and a draft of mode 0640. Nothing tells those from a new version, so such a source now gets the intersection of both files' permissions.

**Cost.** In that case a user whom only the target admitted loses access.

**Test.** `test_save_stays_private_after_a_change_of_the_directory` and `test_save_does_not_publish_an_older_private_file` in `tests/integration/permissions/test_private_files.py`.
