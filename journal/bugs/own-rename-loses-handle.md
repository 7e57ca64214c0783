# A client's own rename lost its handle in a crash

**Found by** an independent test of moves and of recorded histories. It was lost in a crash during the rename, or after a rename through a second handle.

**Cause.** A backup got the new path afterwards, and only if its handle had the renaming handle's lease.

**Fix.** The backups of all the node's handles of the file get the target first. The restoration tries both paths, and compares the file's identity.

**Cost.** One more round trip for the rename of a file with a backup.

**Test.** `HandleSurvivesACrashDuringARenameThroughAnotherHandle`.
