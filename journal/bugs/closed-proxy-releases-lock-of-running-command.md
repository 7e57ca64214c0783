# A proxy's orderly close gave away the lock of a running command

**Found by** an independent test of the clients: a waiter got the lock of `godwit lock` 2.5 s before its command was ended.

**Cause.** The node took the end of the stream for the client's exit. Only a forced close awaited the end of the confirmed lease.

**Fix.** Every end of a session without a logoff awaits it.

**Cost.** A program that has called `ConfirmLease`, and exits without a logoff, keeps its locks for up to 3.5 s.

**Test.** `test_command_ends_before_a_closed_proxy_costs_its_lock`.
