# Under systemd, a user's free space ignored the quota

**Found by** a reviewer (a model) of the tests, with the first automatic test of the unit's sandbox.

**Symptom.** The daemon calls `quotactl_fd`, which the unit's system call filter refuses. It takes any failure of that call for a volume
without quotas, and so reports the whole volume's free space. The kernel still enforces the quota.

**Cause.** The call is in systemd's group `@privileged`, not in `@system-service`. The unit was [checked by hand](../packaging.md), only once.

**Fix.** The unit allows that call.

**Test.** `test_sandboxed_nodes_serve_users_and_take_over_an_address` runs three nodes with the unit's capabilities, system calls and socket
families, and kills a node at any other call. Without the fix, the first `mkdir` kills one. It does not start systemd, and applies none of the
unit's mount restrictions.
