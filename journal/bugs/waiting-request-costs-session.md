# A request that waited for a silent node cost its session in a stop

**Found.** By independent testers (models) of maintenance and of failover. Beside an unfenced node, SIGTERM took 30 s, and 15 of 16
sessions with a waiting creation, link or ACL change lost their locks. Reads, writes, renames and deletions did the same, and a drain never ended.

**Cause.** A session moves only without requests in progress. Only [opens and locks](bounded-open-prevents-move.md) could be
withdrawn, by a list of sessions that the record layer searched.

**Fix.** Each request's tasks inherit an *interruption*, and every wait before the request's first effect
[observes it](../../docs/records.md#withdrawal). A withdrawn request gets no response. The destination accepts its ID once more, so the client's
usual repetition after a resume runs it, in ID order. An unlock, a close or an append that waited for it is withdrawn too.
A rename or a deletion of a file that an absent node has open now waits at the master, before it changes the record.
A new file whose inode number has a record that waits for the fence is created again, with another number.

**Failed attempts.** The retryable status for a write: its repetition could follow its handle's unlock or close.

**Requests that have had an effect** needed [another fix](request-with-effect-costs-session.md).

**Cost.** A timer for each request that waits for a master. Not measured.

**Tests.** `test_session_moves_although_its_request_waits_for_a_silent_node`, `test_new_file_does_not_wait_for_the_record_of_its_inode_number` and
`test_move_keeps_the_order_of_requests_behind_a_waiting_append`. `tests/model/withdrawal.pml` was written after the code, and found no fault.
