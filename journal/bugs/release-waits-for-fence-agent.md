# A slow fence agent delays or prevents a release

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A dead node's locks stay beyond 15 s if both members that run a slow fence agent fail, and for ever if the agent
exceeds `fence_agent_timeout_ms`.

**Cause.** Only two members run the agent, [because a power switch executes commands in turn](../limits-of-failover.md). Each run
is killed after the same timeout, 10 s by default.

**Fix.** Each fence that times out doubles the recovery master's timeout, up to eight times the configured one, until no node awaits a fence. Its heartbeats state the current value.

**Rejected.** Doubling it on both members that run the agent. In an independent test, an agent that had hung for 85 s then ran again only 73 s after its cause had ended.

**Cost.** A sole member repeats a hanging agent less often.

**Tests.** `AgentThatExceedsItsTimeoutGetsMoreTime` and `HangingAgentIsRepeatedWithinTheConfiguredTimeout`.

**Open.** No number of fencing members keeps P3 [with a slow power switch](../limits-of-failover.md#a-power-switch-and-two-failed-members). After the failure of all nodes, a non-member's agent
has only the configured timeout, because whoever finds its announcement waits that long before it admits the target.

**Expected failure.** `test_release_is_in_time_after_both_fencing_members_have_failed`.
