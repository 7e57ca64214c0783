# A node granted leases beside a handle that had left it

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** After a drain moved a native session, an SMB client of the old node got write caching beside its handle, or read caching beside its lock.

**Cause.** A node's caching entry can cover more than it may grant, because its own claims restrict that. The move removed the claim and left the entry.

**Fix.** Discarding a moved claim withholds the entry, so the next lease asks the record. A moved writer that shares nothing also breaks the
node's read caching, because its writes take no reservation.

**Test.** `LeaseTest.HandleThatLeftTheNodeDuringAnOpenPreventsWriteCaching`.
