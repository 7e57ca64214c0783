# The largest peer message

A message above 256 MiB aborts its sender, and 512 MiB without acknowledgement stall a link.
Fragmentation was rejected: building such a message would still occupy the record loop for seconds,
after which the node is evicted as stuck. Each source is bounded instead.

| Message | Could reach the maximum with | Now |
|---|---|---|
| A handover's commit | 65,000 handles of one renamed file with a 4 KiB path | A transfer has at most 240 MiB. Checked with 70,000 such handles: the drain times out, and the node serves on |
| A migrating record | The locks of two nodes on one file | A record above 262,144 entries stays on its data master |
| One node's claims on a file, in a recovery or a recall | 2.9 million handles and all permitted locks | A node has at most 2,097,152 handles |
| A restore | Never: 128 MiB | Parts of 128 KiB; see [the persistent store](persistent-store.md) |

Three cases remain, found by reading the code. A handover does not apply the destination's limits, so
it can unite two nodes' locks on one file. One node's claims include the path of every renamed hard
link of a file, so tens of thousands of them with long paths exceed a message. And a recovery sends
without flow control, so 130,000 renamed files with 4 KiB paths, open on two nodes, can stall a link.
