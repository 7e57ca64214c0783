# An orphaned agent fenced a readmitted node

**Found.** By an independent tester (a model) of membership and fencing. The master was restarted during an 8 s agent.
The target was readmitted, granted a lock, and was killed 6 s later.

**Cause.** The agent outlived its daemon, which alone enforced its timeout, and only current members' agents barred an
admission.

**Fix.** `/usr/bin/timeout` enforces the timeout, and kills the agent's process group when the daemon exits or restarts.
Heartbeats state that timeout, and a former member's targets are not admitted until it has passed.

**Cost.** Such a readmission waits up to `fence_agent_timeout_ms`.

**Test.** `test_agent_ends_with_its_daemon`, `MasterFailureTest.TargetIsNotReadmittedWhileAFormerMembersAgentCanRun`.
