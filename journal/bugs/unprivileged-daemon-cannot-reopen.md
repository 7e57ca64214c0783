# An unprivileged daemon cannot reopen a file that has lost its write bit (a limit)

**Found by** a review (by a model) of the manual, and then reproduced with a direct `chmod` and a drain. The handle's next write got `ACCESS_DENIED`.
On storage with extended attributes, neither the read-only attribute nor an ACL has that effect. Earlier writes were synced.

**Not fixed.** The daemon could set the bit during its open. That would let others write meanwhile, and after a crash for good, against the administrator's `chmod`.
Keeping the descriptor does not help after a move. A second review tried to hide that moment from other nodes, under the attribute lock and a claim. But a handle also reopens
its file while it holds that lock, opens do not wait for it, and restoring the mode would undo a concurrent `chmod`.

**Test.** `test_handle_of_an_unprivileged_daemon_keeps_write_access`. Its case of `chmod` checks that the write fails, that nothing is lost, and that the handle continues once the bit is back.

**Why no server can do better.** After a move to another host, a write needs a new descriptor, and the kernel gives an unprivileged process one only by the file's current permissions.
If the daemon does not own the file, it cannot change those. If it does, it must read the mode, set the bit and restore the mode. POSIX has no compare-and-swap for a mode, so that can
undo a `chmod` of the program that has just shown that it changes this file's mode. A marker bit would hide the moment from other nodes and survive a crash, but not from programs on the storage. A user namespace
lets an owner override the mode without changing it, but only where the kernel decides, so not on the network storage that a move between hosts implies. Keeping every writable descriptor would cover
evictions alone, and only up to the process's limit. A daemon that runs as root has none of this.
