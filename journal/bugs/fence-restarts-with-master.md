# The master's failure restarted a slow fence

**Found.** By an independent tester (a model) that checked histories. With an 8 s agent and the master paused 7 s after
the holder's node, the release took 18.1 s.

**Cause.** Only the master ran the agent, and its successor started again.

**Fix.** A second member runs the agent too if the node is not fenced 1.25 s after its eviction, and reports its success
in heartbeats. A node is admitted only once every member has sent a heartbeat from a view without its predecessor.
Starting the second agent at the master's failure would be too late: 7 + 8 s.

**Cost.** An agent that needs over 0.75 s runs twice, concurrently, and the readmission waits for both. If both of those
members fail, the agent still starts again. That is open (`test_failure_of_both_fencing_members_does_not_postpone_the_release`):
only an agent on every member closes it. That was tried and undone: a power switch that queues its commands then delayed the next
node's fence, whose release took 17.8 s instead of 7.4 s. No variant of it was built, for these reasons. To survive N failures just before the agent succeeds, N + 1 agents must
already run, so a third only moves the limit. Killing the others at the first success does not withdraw a command that a switch has queued, which could then
power off the readmitted host.

**Test.** `test_masters_failure_during_a_slow_fence_does_not_postpone_the_release`,
`MasterFailureTest.SlowFenceSurvivesTheMastersFailureAtAnyTime`.
