# A process that an agent had just powered off was admitted

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 40,000 seeds, "killed without a fault".

**How it showed.** A host rebooted while the agent for its previous process ran. The agent powered it off again, and 35 ms later the master admitted
the process that had ended. The cluster of one thereby became one of two with a dead member. In a storage outage 3 s later, the master heard no
majority, and its kill timer ended it and its clients' locks.

**Cause.** The admission waited for the agent's end, but then used a request from before it.

**Fix.** A member ignores a node's requests to join while an agent may run for that node.

**Cost.** Such a node starts its coherence proof only after the agent's end.

**Test.** `MasterFailureTest.JoinRequestFromBeforeTheAgentsEndAdmitsNobody`.
