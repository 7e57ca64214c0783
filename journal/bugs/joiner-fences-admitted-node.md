# A non-member's agent powered off a node that had just been admitted

**Found by** the simulator, and reproduced with real processes.

**Symptom.** After all daemons had crashed, one new process ran the agent for another's predecessor. An administrator created that one's
`.dead` file meanwhile, and its successor served while the agent still ran.

**Cause.** Only members announce their agents, in heartbeats.

**Fix.** A non-member first creates an `.agent` file, and then checks that no `.dead` file exists. With both files, the proof counts only after the agent's timeout.

**Cost.** That start takes 10 s longer. A fence by a member's agent does not wait, because that member also fences the non-member's host.

**Test.** `test_node_is_not_admitted_while_a_non_member_runs_its_agent`.
