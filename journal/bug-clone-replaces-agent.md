# A clone counted as a reboot

**Found.** By a review (a model) of this journal. Under `command` fencing, a copy of a host with the same firmware UUID
proved the original's death once the storage had dropped that one's lock, so a write in its kernel could land later. The
fencing model shows it, and so do real processes.

**Cause.** To the peers, such a clone and a reboot look the same.

**Fix.** Where an agent exists, a new boot is no proof on network storage. `process` fencing has no agent, and assumes one host.

**Failed attempt.** The first fix still trusted a new boot once all members had failed.

**Cost.** A power loss of all hosts is now handled like a crash of all daemons: the hosts take turns to fence each other, unless an
administrator first creates the `.dead` files. A single node waits for its file. If the agent keeps failing, a reboot releases no lock; `confirm-dead` does.

**Tests.** `test_clone_of_the_last_member_does_not_prove_its_death`, `ProofOfDeathTest.NewBootDoesNotReplaceTheAgentOfASurvivor`,
`ProofOfDeathTest.NewBootsOfAllHostsDoNotReplaceTheAgent`, which replaces a test of the opposite, and the mutation `REBOOT_REPLACES_AGENT`.
