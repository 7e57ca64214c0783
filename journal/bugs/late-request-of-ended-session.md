# A request of an ended session destroyed a later save

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** An overwrite waited for a slow lookup, and its connection was lost. The client replayed it through another node and saved. The first
request then truncated that save. A late open with delete-on-close deleted it, and a late rename replaced it. And the replay of a creation that was in the
storage at the disconnection got `OBJECT_NAME_COLLISION` from its own file.

**Cause.** A logon waits only 2 s for its previous session, and that session's requests checked their connection only after their effect. The handle of
such a creation was then closed, so no replay could find it.

**Fix.** Once it holds its locks, a request of an ended session starts no creation, truncation, deletion on close or change of a name. A replayable
open that has already had its effect leaves a disconnected durable handle. A replay that meets a conflict waits while another node executes the same create, and tries once more.
A reconnection waits for the requests of a handle that is being discarded, also on that handle's own node.

**Rejected.** An unlimited wait of the logon, or of every replay: one blocked call on one node would stop the client on all. Undoing the creation, which
another client may have seen.

**Limit.** A call that has passed the check cannot be recalled. It holds its share mode and locks until it returns.

**Cost.** A replay that fails with a conflict is executed twice.

**Tests.** tests/integration/smb/test_ended_sessions.py.

## Deletions, the overwrite's job and kept handles

Another independent tester (a model) found these.

- **A killed `godwit rm` deleted a save that followed the end of its session.** A removal by path, and a request to make a file or stream delete-pending,
  had no check. They now have it, after their locks and before the record's update. A handle with delete-on-close is exempt, because its open was answered.
- **An overwrite truncated a later save.** Its job stored attributes between the check and the truncation. The truncation is now the first call of a second
  job, after another check, which costs each overwrite one more job. The tester's own case blocks inside
  `ftruncate`, so [later saves now wait for it](late-write-of-ended-session.md).
- **An answered open with delete-on-close deleted a later save,** because a blocked request for another file delayed the session's closes. After 0.5 s of
  such a delay, those files become delete-pending, so the save is refused with `DELETE_PENDING` until the close. Closing them early was rejected: such a file is often a lock
  that protects the blocked change. The tester's script now stops at that refusal; if it repeats the save after the close, the save is kept.
- **A regression: `SHARING_VIOLATION` for 60 s, or a refused reconnection,** from the kept handle of a late open, whose lease no open with the same key
  breaks. A handle is now kept only for the disposition `CREATE`, whose second execution would fail.

**Tests.** tests/integration/smb/test_late_deletions.py: seven cases failed before, of which the overwrite's is now in test_blocked_changes.py.

## A deletion on close whose own file is blocked

**Found by** the developer (a model) of the previous fix, as its limit. The deletion first read the file's attributes, or waited for a blocked query through its handle. A save through
another node then succeeded, and was deleted later.

**Fix.** If such a step of an ended session takes 0.5 s, the file or stream becomes delete-pending meanwhile. A directory still needs the check that it is empty, which also keeps a later save in it.

**Rejected.** Always omitting the check: the handle of a directly removed file would make a new file with its inode number delete-pending. That can now happen only during a block, and the removal still compares the birth time.

**Cost.** A timer for each close that deletes. Behind another blocked request, the state is set after 1 s instead of 0.5 s.

**Test.** `test_deletion_on_close_whose_stat_blocks_spares_a_later_save`: four of its five cases failed before.

## A deletion on close that began before the session's end

**Found by** a further independent tester (a model) of saves. A `TREE_DISCONNECT` waited for a blocked write to another file, so no timer made its delete-on-close file pending, and a later save was deleted.
The tester's other two cases are those of the previous section, whose fix was made in parallel.

**Fix.** Each deletion on close that is not complete or pending 0.5 s after its session's end is [announced](late-write-of-ended-session.md). An open for writing then waits, and fails with `DELETE_PENDING` if the deletion succeeds.

**Rejected.** Refusing that open at once: the deletion can still fail, or concern another hard link.

**Limit.** A file that another handle has opened earlier is deleted, as in Windows. A silent node announces nothing.

**Test.** `test_blocked_deletion_on_close_deletes_no_later_save`, whose three cases failed without both fixes.

A second fix, made at the same time, announces such a deletion, and opens for writing wait for it. For a stream, that wait lasts until the removal. So the test's stream cases
require that the open is not answered while the storage blocks, and that the save survives, where they had required `DELETE_PENDING`.
