# A clone counted as a reboot

**Found.** By a review (a model) of this journal. Under `command` fencing, a copy of a host with the same firmware UUID
proved the original's death once the storage had dropped that one's lock, so a write in its kernel could land later. The
fencing model shows it, and so do real processes.

**Cause.** To the peers, such a clone and a reboot look the same.

**Fix.** Where an agent exists, a new boot is no proof on network storage. `process` fencing has no agent, and assumes one host.

**Failed attempts.** The first fix still trusted a new boot once all members had failed. The second let the rebooted hosts take turns with the agent,
so the first powered off all others, and still could not start.

**Cost.** After a power loss of all hosts, the nodes wait for an administrator's `.dead` files. If the agent keeps failing, a reboot releases no lock; `confirm-dead` does.

**Tests.** `test_clone_of_the_last_member_does_not_prove_its_death`, `ProofOfDeathTest.NewBootDoesNotReplaceTheAgentOfASurvivor`,
`ProofOfDeathTest.NewBootsOfAllHostsWaitForAnAdministratorAndRunNoAgent`, which replaces a test of the opposite, and the mutation `REBOOT_REPLACES_AGENT`.
