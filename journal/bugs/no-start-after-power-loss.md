# No node served after a power loss of all hosts

**Found** by an independent tester (a model) of the cluster, as a regression of the [fix for clones](clone-replaces-agent.md).

**Symptom.** Under `command` fencing on network storage, the rebooted nodes waited for an administrator's `.dead` files.

**Cause.** A new boot proved nothing, and the agent could make a node admissible only by powering its host off.

**Fix.** There are two safe proofs, and both are now used.

- A physical machine runs one kernel at a time, so its new boot proves the end of the old one. The first node to start gives the others 5 s for
  that proof before it fences them.
- Other hosts take turns with the agent, which then powers the host on again. So does every node that fences one that was evicted before
  its own admission. That also returns the hosts that boot late, and the cluster after a crash of all daemons.

The second step is `reboot`, after a successful `off`. `on` would be unsafe: `fence_scsi` then restores the access of a host that still runs, and
so does `fence_azure_arm` with network fencing, although its metadata lists `reboot`. A single `reboot` would be unsafe with a script that knows only `off`.
The agent's metadata is read first, so an agent that cannot power a host on powers off no rebooted one.

**Rejected.** A virtual machine that is paused, and whose disk and UUID a second hypervisor starts, has all that a rebooted one has: its local files, a
lease file that does not advance, a free lock, and an address that nobody else answers. That holds for any number of machines at once, as when a site
fails over. Only the agent separates the two cases, by ending the original or else the machine that asks. So no automatic start is safe for virtual machines whose agent cannot
power them on, or for a cluster of one. Those still wait for the `.dead` files.

**Corrections.** An independent tester (a model) found two faults. LXC and systemd-nspawn give each start of a container a new boot ID, which counted as a
physical reboot although the kernel had not ended; now the boot ID must come from procfs. And after a failed `reboot` a node went on to power off the next host; now it
repeats the action and takes no further turn. Each other node still takes one, so an agent whose `reboot` always fails leaves half of the hosts off, until it works or one is powered on.

**Cost.** Virtual machines boot twice. A physical machine is recognized only on x86, and a hypervisor that hides itself and duplicates a UUID defeats that.

**Tests.** `test_all_nodes_return_after_a_power_loss`, whose cases each failed before their fix, and `ProofOfDeathTest.ClusterStartsOnceTheAgentPowersHostsOnAgain`. `ProofOfDeathTest.RebootOfAPhysicalMachineReplacesTheAgentButNotTheLeaseEnd` restores the
test that the fix for clones had reversed. The simulator again calls an administrator only for a cluster of one node.

**A third correction.** A tester (a model) showed that a `reboot` that took effect but exceeded the agent's timeout was repeated before its host had booted, for ever.
After a timeout, a non-member now doubles its delay (`ProofOfDeathTest.RebootThatTimesOutLeavesItsHostTimeToBoot`).
