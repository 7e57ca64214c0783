# A crash or a replacement during a stream's rename left both names

**Found by** an independent test of the known issues.

**Cause.** The rename copied the stream and then removed it, with no record of that. It learned of its file's replacement only from the sync in between.

**Fix.** The file gets the attribute `user.godwit.stream_rename` before the copy. While the new name has the old one's data, readers omit the old name, and the next change of any stream removes it. A replaced file's rename is refused first.

An intent in the cluster's log would have needed a replay and a new cluster version. The attribute travels with the file, also into a snapshot, and release 0.4.0 ignores it.

**Cost.** Two more changes of attributes per rename of a stream.

**Test.** `StreamRenameTest.FailureAtAnyCallLeavesTheOldOrTheNewNames` and `StreamTest.RenameInAReplacedFileIsRefusedWithoutAnEffect`.
