# GlusterFS lost saved names and writes in a brick's power loss, and split a cluster

**Found by** an independent test of GlusterFS 10.3 with the manual's settings.

**Cause.** It ignores the sync of a directory. Its client reopens files after a brick's restart, so a later flush confirms lost writes. On a distributed volume two hosts can both win a `link()`, and a listing omits an absent brick. It also fails a link with `EEXIST` for an absent name that the file has had before, which a node repeated forever.

**Fix.** A directory's sync also syncs a change of `.godwit:sync` in the mount's root, which commits the brick's journal. Each change of data is synced at once. A distributed volume is refused, for shares and for the cluster directory. That `EEXIST` fails a hard link, and makes a rename use a placeholder.

**Cost.** On GlusterFS, one sync per write, and three more calls per sync of a directory.

**Test.** `NetworkStorageTest.DistributedGlusterVolumeIsRefused` and `LinkThatTheStorageRefusesForAnAbsentNameFails`. The syncs were checked once against a real brick's power loss; no test in the repository runs GlusterFS.
