# A logoff or a close released nothing beside a silent node

**Found.** By an independent tester (a model) of failover. A session whose open waited for an unfenced node kept its locks on other files after
its logoff or exit. The close of a handle with a waiting lock request hung for some files.

**Cause.** A session's end waits for its changes in progress, and nothing ended that open. A close releases its undecided requests, and the master
suspended each release behind the request that it was meant to remove.

**Fix.** The end of a session or a tree, a forced close and the cancel of an open [withdraw](waiting-request-costs-session.md) the waiting
request. A master removes a suspended request or a held waiter at its release.

**What still waits.** A deletion at a close, of a file that the silent node may have open. A lock of the session can protect it, as a database's
lock protects the removal of its journal, so the locks follow it.

**Tests.** `test_logoff_releases_locks_although_an_open_waits_for_a_silent_node`, `test_logoff_withdraws_a_waiting_change_without_effect` and
`test_close_ends_a_request_that_waits_for_a_bound`.
