# A stop disconnects clients that cannot move

**Found by** a review (a model) of the manual and the journal.

**Symptom.** SIGTERM ends the share modes of SMB handles that are not durable and
[cannot move](../../docs/maintenance.md#smb-sessions). `node restart` exits with 0 after a disconnection.

**Cause.** A connection to a fixed address, or without `CAP_NET_ADMIN`, cannot leave its node. SIGTERM waits only for byte-range
locks, and the commands do not learn of a disconnection.

**Fix.** A stop waits for the same share modes as a restart. Each node's heartbeat counts the sessions that it has ended, and
`node restart`, `drain`, `ban` and `remove` print the increase and exit with 11. A restart's count ends with its process, so it exits
only 2 s after its last disconnection; a command that polls no status for that long misses it.

**Cost.** SIGTERM can wait without a limit for such a share mode, as it does for a lock. No design avoids both that and the loss: the
connection ends with its process, and the handle cannot reconnect. P2 takes precedence, and `node drain ID --force` or SIGINT ends the wait.
Handles that deny only deletion still end, or a shell's working directory would delay every stop.

**Tests.** `test_stop_keeps_share_mode_of_handle_that_is_not_durable`, `test_command_fails_if_it_disconnects_a_client`.
