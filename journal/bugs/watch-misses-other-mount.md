# A watch missed the changes through another mount

**Found by** an independent tester (a model) of SMB. A second share was a bind mount of a directory of the first. A change through one gave the other's watches neither an event nor an overflow.

**Cause.** Watches match by absolute path.

**Fix.** In the background, a node overflows the watches of each other path that a change has in the mounts of its file system's shares. It finds those paths for every batch of changes,
as [a directory's rename does](rename-through-second-mount.md), with the same limit.

**Failed attempt.** At first the request reported events under those paths, from a cached table. An independent tester (a model) of that fix showed that a rename above a bind mount's source
then leaked the names of a private directory, that a blocked second mount stalled writes through the first, and that a mount which came late was missed.

**Rerun.** That tester's script for the rename expects an event in its set-up, and now gets an overflow. With that accepted, no name leaks and the real change is reported.
It still counts one overflow, from the first change under the old path, because a batch is matched with the previous mount table too. An overflow has no names and is always a valid answer.

**Gap.** Another tester (a model) let a third mount fail with `EIO`, which discarded the batch. Now the node retries once a second, and then overflows all watches.

**Cost.** While watches exist and files change, a node reads the mount table once a second for each file system with several shares, and every 200 ms for one with several mounts. A blocked mount delays these overflows.

**Tests.** `test_change_through_another_mount_overflows_a_watch` and the four that follow it.
