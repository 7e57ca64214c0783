# A slow fence agent delays or prevents a release

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A dead node's locks stay beyond 15 s if both members that run a slow fence agent fail, and for ever if the agent
exceeds `fence_agent_timeout_ms`.

**Cause.** Only two members run the agent, [because a power switch executes commands in turn](../limits-of-failover.md). Each run
is killed after the same timeout, 10 s by default.

**Open.** Not attempted.

**Expected failures.** `test_release_is_in_time_after_both_fencing_members_have_failed`, `test_agent_that_needs_11_s_succeeds`.
