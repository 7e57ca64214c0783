# A node stayed `fencing` after two power losses

**Found by** the simulator, in 1 of 12,000 seeds, and repeated in a unit test.

**How it showed.** All nodes shared one host, which lost power twice. Only one node had run in between, and the others could not prove its death.

**Cause.** A node took only its own earlier boot IDs for reboots, because cloned machines share a host ID.

**Fix.** Under `process` fencing on a local file system, which no second kernel can have mounted, any other boot of the same host has ended. On
FUSE that does not follow, so each node records its 16 latest boots, and a boot in which both nodes ran shows that they share a host.

**Failed attempt.** That limit at first also dropped the boots of existing predecessors, so 2 of 5,000 seeds never started again
(`ProofOfDeathTest.MembersBootIsRecognizedAfterManyBootsWithoutAnAdmission`).

**Test.** `AdmissionTest.RebootProvesDeathOfANodeFromABootInWhichThisNodeDidNotRun` and
`ProofOfDeathTest.BootThatThisNodeMissedHasEndedIfBothNodesRanInAnEarlierOne`.
