# A clone counted as a reboot

**Found.** By a review (a model) of this journal. Under `command` fencing, a copy of a host with the same firmware UUID
proved the original's death once the storage had dropped that one's lock, so a write in its kernel could land later. The
fencing model shows it.

**Cause.** To the peers, such a clone and a reboot look the same.

**Fix.** While a member survives, only its agent fences. A new boot counts only for a process that has seen a view
without members: there nobody can run the agent without powering off a host that is starting. That case is open:
`test_clone_of_the_last_member_does_not_prove_its_death` shows it with real processes. Only an agent can tell the two apart. Requiring one
would have the hosts power each other off after a power loss of the site, and a single node wait for an administrator.

**Cost.** If the agent keeps failing, a single host's reboot no longer releases its locks; `confirm-dead` does.

**Test.** `ProofOfDeathTest.NewBootDoesNotReplaceTheAgentOfASurvivor` and the mutation `REBOOT_TRUSTED_BESIDE_SURVIVOR`.
Two unit tests of the reboot now restart all hosts, and one uses the agent.
