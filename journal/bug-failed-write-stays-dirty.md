# A failed write landed over a later save

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 75,000 seeds lost a saved increment. It was not
reproduced on real storage, whose clients often drop a page after a failed writeback.

**How it showed.** On network storage, a handle that shared nothing wrote through the page cache, and the publication of that write
failed. So did the descriptor's close. The page stayed dirty, and that host's next sync of the file wrote it over saved data.

**Cause.** A failed publication was tried again only by the close, which for a handle without a successful write follows the
release of its share mode.

**Fix.** A failed publication is repeated up to four times before the write is answered. A process cannot discard a dirty
page, so one can still remain if all of those and the close fail.

**Test.** `NetworkStorageTest.FailedCachedWriteDoesNotLandOverALaterSave`.
