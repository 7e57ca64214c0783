# A restored tree differed from the deleted one

**Found by** independent tests of names, of administration and of users' reports. It lacked empty directories and symbolic links. It had the ACLs of the day's
first deletion, or a descriptor instead of mode 0700, and so admitted other users. Below a quota it could not be moved back.

**Cause.** A directory was copied once a day, on the way to a file, from the descriptor that clients see. The bin was the first that accepted a link.

**Fix.** A copy belongs to one original, and gets its complete state at that directory's own deletion. The bin is that of the nearest quota. See
[the design](../recycle-bin.md#directories).

**Cost.** One read of an attribute for each directory of a deleted path. A restored directory has a new file ID, and no quota.

**Test.** `tests/integration/permissions/test_recycle_bin_sweep.py` deletes and restores random trees; `RECYCLE_SEED_COUNT` sets their number.
