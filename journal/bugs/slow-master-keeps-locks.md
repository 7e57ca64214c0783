# A master with slow storage released no dead node's locks

**Found.** By an independent tester (a model) of membership and fencing. At 0.7 s per storage call of the master, a
crashed node's locks remained for over 70 s.

**Cause.** Only the master evicted and declared dead. It withdrew its proposal at each gap in its lease, and was not
evicted itself.

**Fix.** After 2 s any other member appends an eviction that the master has the same reasons for, or a due declaration
of death, and so becomes the master. The slow node stays a member, because its clients would lose their locks.

**Test.** `test_master_with_slow_storage_does_not_delay_a_release`,
`MasterFailureTest.AnotherMemberReplacesAMasterThatCannotAppend`.

**A bug of this fix.** A member can now become the master twice, and then repeated an old coherence challenge for a
joiner's new proof, so that joiner refused to serve (1 of 3,000 simulator seeds). A change of the master now resets the
challenges. Only the simulator covers this.
