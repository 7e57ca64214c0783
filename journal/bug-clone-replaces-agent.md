# A clone counted as a reboot

**Found.** By a review (a model) of this journal. Under `command` fencing, a copy of a host with the same firmware UUID
proved the original's death once the storage had dropped that one's lock, so a write in its kernel could land later. The
fencing model shows it; it was not run with a real clone and a dropped lock.

**Cause.** To the peers, such a clone and a reboot look the same.

**Fix.** While a member survives, only its agent fences. A new boot counts only for a process that has seen a view
without members: there nobody can run the agent without powering off a host that is starting. That case still rests on
the assumption in the guarantees.

**Cost.** If the agent keeps failing, a single host's reboot no longer releases its locks; `confirm-dead` does.

**Test.** `ProofOfDeathTest.NewBootDoesNotReplaceTheAgentOfASurvivor` and the mutation `REBOOT_TRUSTED_BESIDE_SURVIVOR`.
Two unit tests of the reboot now restart all hosts, and one uses the agent.
