# Promises that had become weaker in 0.4.0

A comparison (by a model) of the manual of 0.4.0 with the project's goals and with the manual of 0.3.0 found 30 statements that promised less. Each is
restored, has its reason here, or is an open bug in the [known issues](../README.md#known-issues).

## Restored

| Statement of 0.4.0 | Now |
|---|---|
| A second mount's locks are independent without `--file-system-id` | It is [recognized or refused](bugs/second-mount-of-subdirectory.md) |
| A healthy node can be evicted instead of a master that loses packets | [Fixed](bugs/lossy-master-evicts-paused-node.md) |
| A stop ends the share modes of a connection that cannot move | It [waits for them](bugs/stop-disconnects-unmovable-clients.md) |
| Memory pressure resets connections | Large frames [wait for memory](request-limits.md). Only a user who alone holds half of it is reset |
| After a rollback, the commits of the last 0.1 s can be missing | A commit is [in every replica](bugs/slow-replica-hides-rollback.md) before its answer |
| A forced close during a move reports "not found" | [Fixed](bugs/forced-close-during-move.md) |
| A directory's break is 4.5 s late beside a failed link | It is [relayed](bugs/directory-lease-breaks-late.md) |
| Known issues became "documented behavior": the order after a lost interim answer, CephFS's 60 s, five blocked files on FUSE, `nolease`, two failed fencing members | Each has its row and its expected failure again |
| Every upgrade stops the cluster | That from 0.4.0 does not |
| No longer stated: the mode of secret files, the refusal of ID 0, the effect of a cache age of 0 | They had held throughout, and are stated again |

## Not restored

| Statement | Why |
|---|---|
| P1 assumes coherent storage, bounded clock rates and no bypassing writer | 0.3.0 needed the same. No lease excludes a holder whose clock [stands still](lease-confirmation.md) |
| The end of a vanished client's session counts as a release | Otherwise a closed laptop would keep its locks for ever. Behind a firewall a paused one [keeps them](paused-clients.md#behind-a-firewall), because ending them without evidence broke P2 |
| Locks stay while a fence fails, or the storage does not answer | A release would break P1 |
| Requests wait for a silent node: recent use, size changes, previous sessions, directories | Each [prevents a wrong answer](limits-of-failover.md#waits-that-remain) that 0.3.0 gave, or is the price of grants without a message. See also [directories in use](directories-in-use.md) |
| Order counts from the interim answer | [No protocol](limits-of-failover.md#request-order-counts-from-the-interim-answer) orders a request that has reached nobody |
| Virtual machines can wait for `.dead` files after a power loss | Without a power cycle, [a paused guest looks the same](limits-of-failover.md#virtual-machines-after-a-power-loss) |
| A blocked write delays other nodes' overlapping writes, and a server-side copy delays overlapping changes | Otherwise the earlier write could land [after the later one](write-order.md) |
| An open handle sees a direct change within the cache age, not at once | The [data cache](validation-and-data-cache.md) saves a call per read. `--max-cache-age 0` gives the old behavior |
| A disconnected handle with a lock blocks others for 14 s | Closing it at the first conflict [broke P2](disconnected-handles.md) |
| Beside other users, one has 8 requests in progress | One user's flood [delayed everybody](request-scheduling.md#limiting-one-user). `--concurrent-requests` raises it |
| An address moves by itself, and pauses its clients | Otherwise a restart disconnects them, and a returned node [gets none](connection-moves.md) |
| A rotated private log stays private | An editor's save [sends the same requests](save-permissions.md#the-rule) |
| No traverse check on new shares, backup intent, appends at their offset, no writes after a disconnection, signed descriptors on NFS | Deliberate, and in the changelog |
| A record moves only to its sole user, and each bucket's master rebuilds it | [Hot files](hot-files.md) and [recoveries](bucket-takeover.md) are faster so. No client sees it |
| Windows is untested, and CephFS serves a fraction of the peak | No Windows client was available. The [metadata servers](cephfs-metadata-requests.md) are the limit |
| A failover takes 4.5 to 6 s on CephFS, not 4 s | Those figures are of 24 hosts. P3 allows 15 s |

## Still open

A Linux program can [miss the loss of its lock](bugs/linux-lock-lost-unnoticed.md), and some requests [wait for a second fence](bugs/requests-wait-for-second-fence.md).
