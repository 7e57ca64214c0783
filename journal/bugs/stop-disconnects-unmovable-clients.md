# A stop disconnects clients that cannot move

**Found by** a review (a model) of the manual and the journal.

**Symptom.** SIGTERM ends the share modes of SMB handles that are not durable and
[cannot move](../../docs/maintenance.md#smb-sessions). `node restart` exits with 0 after a disconnection.

**Cause.** A connection to a fixed address, or without `CAP_NET_ADMIN`, cannot leave its node. SIGTERM waits only for byte-range
locks, and the commands do not learn of a disconnection.

**Open.** `node restart` now waits for share modes too.

**Expected failures.** `test_stop_keeps_share_mode_of_handle_that_is_not_durable`,
`test_restart_fails_if_it_disconnects_a_client`.
