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
