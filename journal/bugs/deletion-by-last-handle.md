# A deletion used the path and identity of its last handle

**Found by** an independent tester (a model) of file semantics, in two forms. The delete-on-close handle of a directly removed file deleted a new
file that had got its name and inode number. And an acknowledged deletion was dropped if the last entry of its link was an open
that had failed on an outdated spelling.

**Cause.** The last close unlinked its own path and identity, not those of the handle that had requested the deletion. Delete-on-close
did not check that its file still existed.

**Fix.** `RemoveNames` uses the link's removal target. A delete-on-close handle without a descriptor first finds its file on the storage.

**Tests.** `test_handle_of_removed_file_does_not_delete_new_file` in `tests/integration/test_stale_names.py`, and
`test_open_with_outdated_spelling_completes_deletion` in `tests/integration/test_durable_deletions.py`.
