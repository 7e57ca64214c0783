# On NFS, a save by rename failed while the cluster directory's volume was full

**Found by** a review (by a model) of the fixes of names. It was the cost of [an earlier fix](nfs-temporary-name.md), and also concerned the other renames of several calls.

**Cause.** Their intents needed space.

**Fix.** Each node preallocates eight files when it joins. On a full volume a rename overwrites one and links it as its intent. The removal of that link makes the file available
again without freeing its block, so the reserve is never used up. Deletions do not use it, because their intents last as long as a client's handle.

**Rejected.** Renaming without an intent can leave no document after a crash. An intent on the share's volume would make every recovery wait for every share.

**Cost.** 32 KiB per node. A ninth concurrent rename of one node still gets `DISK_FULL`, as do all where an overwrite needs space.

**Tests.** `SaveOnNfsNeedsNoSpaceOnTheClusterVolume` and `test_renames_with_intents_need_no_space_on_cluster_volume`.
