# A failed write landed over a later save

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 75,000 seeds lost a saved increment. It was not
reproduced on real storage, whose clients often drop a page after a failed writeback.

**How it showed.** On network storage, a handle that shared nothing wrote through the page cache, and the publication of that write
failed. So did the descriptor's close. The page stayed dirty, and that host's next sync of the file wrote it over saved data.

**Cause.** A failed writeback can leave its page dirty, and a process cannot discard a dirty page.

**Fix.** A handle that can write never uses the host's cache, so there is no dirty page. Storage that rejects direct transfers must have coherent
caches, which order a dirty page before another host's write.

**Failed attempts.** Repeating the publication four times only made the loss rarer. Keeping the share mode until a sync succeeds would
block the file without limit, for example while a pool is full.

**Cost.** On CephFS each write of a handle that shares nothing now waits for the storage, as on NFS before, and such a handle's reads are direct too.

**Test.** `NetworkStorageTest.FailedWriteDoesNotLandOverALaterSave`, in which every publication, sync and close fails.
