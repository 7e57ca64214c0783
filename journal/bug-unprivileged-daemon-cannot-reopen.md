# An unprivileged daemon cannot reopen a file that has lost its write bit (open)

**Found by** a review (by a model) of the manual, and then reproduced with a direct `chmod` and a drain. The handle's next write got `ACCESS_DENIED`.
On storage with extended attributes, neither the read-only attribute nor an ACL has that effect. Earlier writes were synced.

**Not fixed.** The daemon could set the bit during its open. That would let others write meanwhile, and after a crash for good, against the administrator's `chmod`.
Keeping the descriptor does not help after a move. A second review tried to hide that moment from other nodes, under the attribute lock and a claim. But a handle also reopens
its file while it holds that lock, opens do not wait for it, and restoring the mode would undo a concurrent `chmod`.

**Test.** `test_handle_of_an_unprivileged_daemon_keeps_write_access`; its case of `chmod` is an expected failure.
