# A write of an ended session replaced a later save

**Found by** a reviewer (a model) of the tests, from an independent tester's lead, on real nodes.

**Symptom.** A write waited in its node behind a blocked read, and its connection was lost. The client wrote and closed the file through another node.
The first write then replaced that data. A delayed truncation emptied the file.

**Cause.** A logon waits only 2 s for its previous session, and [the check for an ended session](late-request-of-ended-session.md) covered no change of data.

**Fix.** From 1 s after a session has lost its client or was replaced, it starts no write or truncation of a file or stream. The check directly precedes the storage job.

**Rejected.** Cancelling at once, or in a logoff: a program that does not await its last writes would lose them without any fault.

**Second fix.** A call that is in the storage cannot be cancelled, so later changes wait for it (`AbandonedChanges`). When a session ends or loses its connection, its node announces
each file with a write or truncation in progress to all members. Their new writes, truncations and overwrites of it wait, before they take any reservation, until the announcement is
withdrawn or that node is dead. A request that has not reached the storage after 1 s is cancelled, and no longer delays others. A forced close or drain now has that timeout too.

**Rejected.** An append's reservation in the file's record: other clients' locks would refuse it, and a write under a lock takes no reservation. Announcing every slow write:
one blocked mount would stop all writers of a file, although its client still awaits the answer.

**A silent node** announces nothing, and its write can land until its fence. So if a logon names a previous session while nodes are silent, that session's changes also wait while the bounds
of such a node allow it to write the file. Session IDs name no node, so this applies even if the previous session was elsewhere.

**Gaps** that an independent tester (a model) found:

- A native session that waited for an announcement could not move, so a stop of its healthy node took 30 s and ended it with its locks (a regression). A move now withdraws that wait.
- A node that exited at SIGINT announced nothing. It now announces all changes in progress, which delays such an exit by 50 ms.
  A native write that began in those 50 ms was not announced, and replaced a later save. No change begins then any more (`test_write_that_starts_during_an_exit_replaces_no_save`).
- A native client that abandoned its silent node named no previous session, and lost its next save. Both libraries now send `previous_node_id`, and the same rule applies to that node only.
  It ends no session, so the logon does not wait.
- If only the link between the old and new nodes failed, the old node became present again through a third, which counted as its answer. Now only the response to a probe, or its death, ends the wait.
  A present node has no bounds, so the session's writes to all files wait for that response or its absence. The response to `end_session` could not serve: blocked storage delays it on a healthy node.

**Still open.** After a crash or hang, other clients' writes do not wait for the blocked one. That includes a successor that moves, because the wait is not part of a handover, and by reading SMB guests and logons that name no previous session.
So does a client that loses its next session too, as when a failed link evicts the new node instead: its third logon names only the second session. A field in the handover, and relaying `end_session`
through a third node, would cover two of these. Neither was tried. Applying the silent node's rule to all sessions would stop every shared file that this node had open for
writing, even under other locks. An announcement of each slow write that takes effect only in its node's absence would narrow the gap. It was not tried, and would miss a write that began just before the failure.

**Cost.** An unanswered write that has not begun by then is dropped. An ended session's blocked write delays that file's writers on all nodes, for as long as its node's fence fails.

**Tests.** `test_late_change_of_data_does_not_replace_a_later_save`, whose four cases failed before, and `test_logoff_completes_a_delayed_write`. No test
delays a stream's write. In tests/integration/smb/test_blocked_changes.py, eight cases failed before the second fix, and those of the silent node, the stop, SIGINT, the native client (Python only) and the failed link before their own. SIGKILL and the moved successor are expected failures.

**A healthy previous node.** An independent tester (a model) of the clients cut only a native client's path to its node. That node kept the session, announced nothing and answered the probe, so its blocked write landed over
the next save. A node now announces all its storage jobs that write before it answers a probe, or when it is itself the previous node. `test_native_save_waits_for_the_blocked_write_of_a_session_that_its_node_keeps` failed without that.
The cost is that other writers of those files wait for those jobs. A write of the kept session that has not reached the storage at the probe is not covered.

**Open.** A further independent tester (a model) showed that gap with an overwriting open, and that cost with an unrelated session's logon (`test_blocked_open_of_a_kept_session_truncates_no_later_save`,
`test_unrelated_logon_delays_no_disjoint_write`). The fix stays, because a lost save is worse than the wait. Both need the logon to name its previous session, which its node would then abandon. That was not built.

**Replaced.** The announcements, their timer and the probes are gone: [overlapping writes are ordered](../write-order.md).
