# Three faults in the restoration of deletions

**Found by** an independent tester (a model) who checked recorded histories.

| Symptom | Cause | Test |
|---|---|---|
| After a crash of all nodes, a creation in a deleted directory succeeded, and the directory stayed | Only requests for its own path waited | `test_change_follows_restoration_of_directory_deletion` |
| With 12,000 deleted open files on CephFS, a node's death stopped all opens for 24 s | Every node read every intent while it blocked all paths | `test_death_of_node_reads_no_intent_of_pending_deletion` |
| A listing waited for an unfenced node that had a deleted file open | The restoration waited for that node while it blocked the path | `ListingDoesNotAwaitTheDeletionOfAnEvictedNode` |

**Fix.** An intent's file name identifies its file, so a pass blocks that file and asks its record. It reads the intent only if the deletion was lost.
Opens, renames and additions to a directory wait for the block, but stats and listings show the name, as they do for any delete-pending one.
Renames of directories wait for all such blocks, until a block that lasts 100 ms has read its path.
