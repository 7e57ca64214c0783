# Two commands of `godwit lock` overlapped after a node's crash

**Found by** a model that read the manual for stated limits. A proof of death releases locks within
milliseconds. A holder that was cut off, or merely slow, went on until its lease ended. The manual stated this
limit.

**Cause.** The next holder started at once.

**Fix.** An echo reports how long a departed node's lease can last, and `godwit lock` waits for that before it
starts its command. Delaying the release itself would cost every client 3 s in each failover, so a next holder
that is another program still needs the fencing token.

**Cost.** Commands start up to 3 s later after any node has left, and after their node has joined.

**Tests.** `test_next_command_waits_for_holder_that_misses_the_crash` in
`tests/integration/cli/test_lock_processes.py`.
`test_other_client_waits_for_holder_that_misses_the_crash` is expected to fail, and shows the case that remains.
