# A stream's deletion was undone if its file was renamed and its node died

**Found by** an independent tester (a model) of streams.

**Symptom.** A stream was delete-pending, another client renamed its file, and the deleter's node died before the close. The stream remained.

**Cause.** The stream's record has the file's path from the time of the deletion. The file's own record knows the new name only while it has a handle.

**Fix.** A rename gives `SHARING_VIOLATION` while a stream of the file is delete-pending, and the deletion reads its path under the name's lock.
`ACCESS_DENIED` would make the Linux client delete the rename's target.

**Cost.** Each rename lists the file's extended attributes, and probes the record of each stream.

**Hard links.** The deletion was also undone if the deleter's link was deleted or replaced, and the node of the stream's last handle then died. No
survivor knew another path of the file. So the deletion now gives a file with several links a hidden one, which ends with it. A file with one link gets no second meanwhile.
That costs a link and an unlink for such a file, and two lookups for any other. A mark in the file itself was rejected: it needs space
for an attribute, and an outdated mark would delete a stream.

**Tests.** `test_deleted_stream_of_a_renamed_file_disappears_with_its_node` in `test_stream_conflicts.py`, which expected the rename to succeed, and
`test_deletion_during_rename_has_the_new_path` and `test_deletion_outlasts_its_hard_link_and_its_node` in `test_stream_deletions.py`.

**Over quota.** Another tester (a model) found that a deletion without space for its hidden link gave `UNEXPECTED_IO_ERROR`, and still took effect. It now gives
`DISK_FULL` and changes nothing. A success without the link would bring the bug above back, and removing the data at once would break the other handles and an undeletion.
An open with delete-on-close needs no link if it is the stream's only handle. Test: `test_deletion_without_space_for_its_hidden_link_changes_nothing`.
On CephFS, the tester's script now gets `DISK_FULL`, and opens the stream afterwards. It still fails, only because it expects a success.

An independent tester (a model) of saves then found the same for the close of a delete-on-close handle beside another handle. That close sets the state before it creates the link, and took it for another handle's deletion.
It now clears the state unless an intent is stored, syncs the stream, and gives `DISK_FULL`. The close of an ended session, which reports nothing, still deletes the stream.
Test: `test_close_without_space_for_the_hidden_link_keeps_the_stream`.
