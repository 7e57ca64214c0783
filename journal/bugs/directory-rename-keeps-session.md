# A directory's rename that waited for a lease break cost its session's locks in a stop

**Found.** By an independent tester (a model) of the recent fixes of files. With no failed node, the reconnection of a locked durable handle hung for
30 s and failed, and another client got the lock. A native session with such a rename did not move either.

**Cause.** The rename's barrier follows the breaks of the leases below the directory, which each node starts by itself. A move and a session's end cancel
only the session's own waits for breaks.

**Fix.** The wait for the barrier is registered as such a wait, and its cancellation [withdraws](waiting-request-costs-session.md) the rename.

**Cost.** A directory's rename also fails, without effect, if its session ends and its barrier takes over 0.1 s for another reason.

**Test.** `test_stop_moves_a_session_whose_directory_rename_waits_for_a_break`.
