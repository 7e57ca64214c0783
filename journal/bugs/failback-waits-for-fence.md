# No session returned to a restarted node while another was unfenced

**Found by** an independent tester (a model) of large clusters. `godwit node restart`, and every later `drain` or `enable`, failed although it was complete.

**Cause.** After a join, a member delays the failback until its recovery has ended. A recovery does not end while an evicted node is unfenced.

**Fix.** Once the evicted nodes' leases have ended, the delay starts as soon as the new member is active.

**Cost.** None.

**Test.** `test_session_returns_after_a_restart_beside_an_unfenced_node`.
