# A short GlusterFS outage stopped all nodes

- **Found by:** an independent tester (a model) of membership and fencing.
- **Symptom:** A restart of the brick within 2 s made every daemon exit, and so released all locks.
- **Cause:** GlusterFS's client answers with `ENOTCONN` meanwhile. The kernel gives the same error once a FUSE server
  has exited, so a lease renewal took the mount for lost.
- **Fix:** After that error a transfer sends an `ioctl` that no server supports. A running server rejects it with
  another error, and the failure then counts as transient. A node that is just starting still exits, and holds no lock.
- **Test:** `tests/storage/test_blocked_volumes.py`: `test_outage_that_fails_calls_costs_no_lock`.
