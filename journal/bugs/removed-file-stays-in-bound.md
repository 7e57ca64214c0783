# A new file waited for the silent node that had used a removed one

**Found.** By an independent checker (a model): on FUSE over ext4, unrelated creates and renames waited in 15 of 23 pauses of
one node. A reused inode number was suspected, and a unit test now shows three ways to such a bound.

**Cause.** A master's registration outlasted the file by 5 to 10 s, whether that node or another had removed it. The record of a
file that a rename had replaced also stayed with its user.

**Fix.** A master ends a registration without claims when the file is removed or replaced, and when the record migrates. The
record of a replaced file returns at once. A node that becomes silent during the removal itself still delays a new file with that
inode number. The pauses on FUSE were not measured again.

**Cost.** The master's next open of such a file, or of one that was renamed, takes a round trip to its witness.

**Test.** `IsolationTest.RemovedFileLeavesNoBound`.
