# The sweep of interleavings in the simulator

`sweep_interleavings.py` needs root, FUSE and 7 to 15 minutes per mode, so it never ran in CI, and the change of the name
protocol needs it as a gate. Its port runs 92,000 executions in about 4 processor minutes. Each has a new simulated cluster, so
it can also block reads, and cover three kinds of storage.

| Difference | State |
|---|---|
| A hidden link remained after a crash (683 executions) | A wrong expectation: the next connection in a view sweeps it. The test now makes one, and requires that no link is left |
| On ceph-fuse, a deleted, hard-linked target came back if its replacer crashed during its last close | Found before the intent log. It vanished with that, probably by timing, so the removal now waits for the replay |
| An open got `DELETE_PENDING` for a deletion that was not logged, and that a crash then undid | New with the intent log; fixed |
| A rename collides with a create that a storage error then undoes | Open. Entry locks remove it, if the create keeps its lock through the undo |
| On ceph-fuse, a target's rename is refused during a replacement that is then undone | Open, for the same reason |

It uses one seed, so it varies where the first request is blocked, and not the order of messages.
