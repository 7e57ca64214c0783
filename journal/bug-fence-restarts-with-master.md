# The master's failure restarted a slow fence

**Found.** By an independent tester (a model) that checked histories. With an 8 s agent and the master paused 7 s after
the holder's node, the release took 18.1 s.

**Cause.** Only the master ran the agent, and its successor started again.

**Fix.** A second member runs the agent too if the node is not fenced 1.25 s after its eviction, and reports its success
in heartbeats. A node is admitted only once every member has sent a heartbeat from a view without its predecessor.
Starting the second agent at the master's failure would be too late: 7 + 8 s.

**Cost.** An agent that needs over 0.75 s runs twice, concurrently, and the readmission waits for both. Both of those
members can fail too, so after 1.75 s every other member runs the agent once
(`test_failure_of_both_fencing_members_does_not_postpone_the_release`). A power switch that limits its sessions then
refuses some runs; one success suffices, and only two members repeat a failure.

**Test.** `test_masters_failure_during_a_slow_fence_does_not_postpone_the_release`,
`MasterFailureTest.SlowFenceSurvivesTheMastersFailureAtAnyTime`.
