# A move breaks a read lease that nothing conflicts with

**Found by** `test_moved_clients_get_the_same_answers`, in 7 of 150 scenarios.

**Symptom.** A move breaks a lease with read caching to none, so its handle is no longer durable. No data is at risk. The lease also breaks if the handle with the lock moves or
reconnects to the lease's node.

**Cause.** The master reports a moving lease as contended if the record has anything whose break may still be on its way to the source. That
included the lease's own handle, if it had only the right to delete and shared nothing. It includes every other handle's lock or waiter,
although a lease can be granted beside a lock beyond the file's end.

**Fix.** A handle that shares nothing counts only if some handle can write. Test: `test_moved_clients_get_the_same_answers`.

**Open.** The lease would have to carry the file's size at its grant. That does not suffice below 1 GiB, where the lock's node may write without a
message, and breaks only its own leases. A mistake there would lose data, so the break remains.

**Expected failure.** `test_move_keeps_a_lease_beside_a_lock_beyond_the_end`.
