# Handles kept both names of an interrupted rename

**Found by** three independent testers (models). After a node died in a rename, other nodes' handles reported the old path and notified the wrong
directory, a deletion removed another hard link that had got the old name, and a rename to that name never ended.

**Cause.** Only the renaming node reduced the link's candidate names, and their users take the first.

**Fix.** After a death, each node takes the name locks of its links with several candidates, and keeps the name that the storage has. A hard link
that was already waiting for such a name removes it from the candidates itself. A direct rename leaves a handle with an outdated name too; a rename to
that name now ends with `SHARING_VIOLATION` once the opens in progress have drained. Letting it succeed would give one link two IDs.

**Tests.** `test_handles_follow_outcome_of_interrupted_replacement` and `test_deletion_after_interrupted_rename_spares_other_link` in `tests/integration/test_interrupted_renames.py`;
`test_rename_to_name_of_directly_renamed_handle_is_answered` in `tests/integration/test_stale_names.py`.
