# A directory's deletion deadlocked with two renames

**Found by** an independent tester (a model) of the fixes of failover. It took no fault.

**Cause.** The deletion held the directory's addition lock and waited for its name lock. Renames take them in the other order.

**Fix.** A directory's deletion takes its name lock first. The first fix took none, and so [followed a rename](directory-removal-follows-rename.md). The tester's script
passed 1,679 rounds.

During a rename of that directory, `FindDeletedName` took a name lock in the same order, and deadlocked too. The deletion now locks its intents
before the addition lock, and releases that before it stores its intent.

**Test.** `test_directory_deletion_does_not_deadlock_with_renames`, which repeats the race, and
`DeletionDuringADirectorysRenameDoesNotDeadlock`, which forces the second order.
