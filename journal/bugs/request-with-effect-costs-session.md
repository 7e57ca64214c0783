# A request that could not be withdrawn cost its session in a stop

**Found by** a developer (a model) for renames, deletions and undeletions, and by independent testers (models) of operation and of large clusters for
closes, tree disconnections and a `set_info` of several fields. Beside an unfenced node the stop took 30 s, and the session lost all its locks.

**Cause.** A request that has had an effect cannot be [withdrawn](waiting-request-costs-session.md). Its link update waited for the death of every
node that may have the file open. The close of a deleted file waited to learn whether it was the last, and for the lock of its name.

**Fix.**

| Wait | Now |
|---|---|
| A link update that follows an effect | It passes the bound of a node whose lease has ended, and omits that node, which never acts on its claims or reports them again. A closed handle's claim keeps a deletion until that node's death |
| The close of a deleted file, a tree's disconnection, the lock of a deletion's intent, a later step of `set_info` | After 2 s, and once the evicted nodes' leases have ended, a stop or forced drain answers `UNEXPECTED_IO_ERROR`. A close continues in the background |
| A rename's lock of the file's attributes, and the deletion of a new temporary file | They can be withdrawn |
| A withdrawn publication's restoration of delete-pending | It breaks no lease, and is omitted if nothing was cleared |

A close also waited for the deletion of another hard link. `Router::CompleteWithdrawal` was suspected of a missing entry; `tests/model/withdrawal.pml`
checks that it has one, and so does the code.

**Rejected.** Withdrawing an executed deletion: its repetition would get `DELETE_PENDING`. Acknowledging the waiting close: if the silent node has no
handle, the name must be gone by then. Withdrawing it was rejected too, because it would have to keep its locks while it waits. That was wrong: a
repeated close succeeds without them, so it now releases them and then waits where it can be withdrawn.

**Unchanged.** A drain without force waits for these requests, and for a blocking lock request without a queue position. An ending session's locks still
follow its deletions. No lock is lost by either.

**Cost.** That error, for a change that may have been applied. The close of a deleted file takes one more turn of the event loop.

**Tests.** `test_session_moves_although_its_undeletion_waits_for_a_silent_node`, `test_session_moves_although_a_node_becomes_silent_during_its_change`,
`test_stop_fails_a_request_that_cannot_be_withdrawn_and_moves_its_session`, `test_session_moves_during_its_publication_while_two_masters_are_silent` and
`EvictedOpenerTest`. The first no longer requires that the undeletion waits, and now checks its result.

**The independent check** rejected that error, as an independent tester (a model) of planned moves reported. It states no outcome, so no promise is broken. The
checker now allows it for a native deletion, or a close of a file that the load deletes, if a stop or forced drain of the session's node and a failing fence
agent both overlap the request. It then treats the deletion as unanswered. A mutation shows that the status is reported otherwise.
