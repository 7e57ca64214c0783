# A watch missed the changes through another mount

**Found by** an independent tester (a model) of SMB. A second share was a bind mount of a directory of the first. A change through one gave the other's watches neither an event nor an overflow.

**Cause.** Watches match by absolute path.

**Fix.** A node reports a change under each path that it has in the mounts of its file system's shares. It finds them as [a directory's rename does](bug-rename-through-second-mount.md), with the same limit,
once after each change of the shares. A watch overflows if it would need the permissions of a directory that only its own mount has.

**Cost.** The first reported change after that reads the mount table.

**Test.** `test_watch_gets_the_changes_through_another_mount`.
