# A clone counted as a reboot

**Found.** By a review (a model) of this journal. Under `command` fencing, a copy of a host with the same firmware UUID
proved the original's death once the storage had dropped that one's lock, so a write in its kernel could land later. The
fencing model shows it, and so do real processes.

**Cause.** To the peers, such a clone and a reboot look the same.

**Fix.** Where an agent exists, a new boot is no proof on network storage, unless both boots were on one physical machine: the same firmware
UUID, and a processor that reports no hypervisor. `process` fencing has no agent, and assumes one host.

**Failed attempts.** The first fix still trusted a new boot once all members had failed. The second let the rebooted hosts take turns with the agent,
so the first powered off all others, and still could not start. The third made them wait, so [no node returned](no-start-after-power-loss.md).

**Cost.** If the agent keeps failing, a virtual machine's reboot releases no lock; `confirm-dead` does.

**Tests.** `test_clone_of_the_last_member_does_not_prove_its_death`, `ProofOfDeathTest.NewBootDoesNotReplaceTheAgentOfASurvivor`,
`ProofOfDeathTest.CopyOfAPhysicalMachineIsNoReboot`, and the mutation `REBOOT_REPLACES_AGENT`.
