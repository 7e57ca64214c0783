# A client that connected during a change of a file system ID kept the old one

**Found by** a developer (a model) who read [the fix for fencing tokens](restore-decreases-fencing-token.md). Its test also showed a double grant.

**Cause.** `share set --adopt-directory` asked all nodes once whether clients use the volume, then obtained a view, and then committed. A tree that connected in between kept the old ID, so its records had other keys than those of later trees.
Their opens and locks did not conflict, and its tokens could exceed theirs.

**Fix.** An adoption that replaces an ID under which the device can be served first commits a marker with that ID (`src/identity/id_change.h`). It then asks the nodes again, obtains the view, and commits only if the volume revision is unchanged.
A node that opens a root makes it visible to that query, and then verifies it a second time. If its ID is marked, the node removes the marker, which changes the revision. So either the query finds the root, or the adoption starts again, or the
node finds the new ID and the session, or the request that enters a nested volume, connects with that. The check is in `ShareRoots`, so it also covers nested volumes and moved sessions. First registrations, upgrades and adoptions that keep the ID write no marker.

**Rejected.** A second query before the commit, or a second view after it, only shortens the interval. A marker for which connects wait needs its owner's incarnation, and blocks clients if its removal fails or a restore brings it back.
Any node can remove this one, so a dead node's marker costs one commit.

**Cost.** Opening a root that no tree of the node holds verifies it twice, which reads the mount table once more. A change of an ID takes one more commit and query, and fails after 16 attempts if clients keep connecting.
If a change is interrupted, and the cluster volume is full before any client connects or `doctor` runs, nodes cannot remove the marker and open no new root of that ID until there is space.
Three later finds: [a failed adoption](failed-adoption-leaves-marker.md), [a restore](open-enters-nested-volume-during-restore.md) and [a silent node](marker-delays-connect-beside-silent-node.md).

**Test.** `test_client_that_connects_during_a_change_of_the_id_keeps_its_promises` now connects at each of the three log entries of a change, and no longer requires that the open completes while the entry is blocked.
`test_a_share_is_served_after_a_node_dies_during_a_change_of_its_id` covers a marker that remains. No Spin model describes the registration of volumes.

**Later,** [a guard](../share-volumes.md#a-guard-instead-of-the-marker) replaced the marker.
