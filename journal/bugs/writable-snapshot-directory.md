# Clients could change previous versions

**Found by:** a model that read the manual, which required a directory that clients cannot write but did not enforce
it. Reproduced on the real programs.

**Symptom:** Through the live share, a user with write permission changed and deleted the files of a version, or
created `smb.snapshot_directory` with versions of its own.

**Cause:** Only the tree of a version was read-only.

**Fix:** No share grants a modifying right at or below a share's snapshot directory, and nothing can be created or
renamed there. That a version has its snapshot's permissions is intended, as on Windows, and stays.

**Test:** `test_clients_cannot_change_the_snapshot_directory` in tests/integration/smb/test_previous_versions.py.
