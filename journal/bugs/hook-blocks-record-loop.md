# A hook on blocked storage killed every node

**Found.** By an independent tester (a model) of membership and fencing. With `hooks.monitor` on the shared storage, an
outage stopped all record loops, and the kill timers fired.

**Cause.** The loop waited for `access` and `execv` of the program. The fence agent did the same on the control loop.

**Fix.** Every child runs under `/usr/bin/timeout`, so the loop waits only for that local program's start.

**A bug of this fix.** The CephFS agent's `watch` then watched that program instead of the daemon, and never ended. It is
a direct child again; `FenceAgentTest.WatchIsAChildOfTheDaemon` shows it.

**Cost.** One more process per command. A missing program is reported as exit status 127.

**Test.** `test_hook_on_blocked_storage_stops_no_node`.
