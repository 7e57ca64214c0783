# A planned move between two steps of a save published a private document

**Found by** an independent tester (a model) of maintenance.

**Cause.** Only the node that had removed the document's name remembered its permissions.

**Fix.** A node sends its recently removed names to a destination before each transfer, and to all serving nodes in a stop or forced drain.

**Cost.** About 50 bytes for each name and destination.

**Correction.** A second tester (a model) showed that the first fix sent only the latest 4,096 names, and none to the restarted node, to which the address returns. Both are sent now
(`TunnelCacheTest.ExportsEveryNameOnceAndKeepsItsExpiry`, `test_smb_client_returns_to_its_restarted_node`). With that limit restored, the first test fails: it gets 4,096 of 10,000 names.

**A crash** between the two steps still lost them. Before a node removes the name of a file that allows less than a new one would, it now sends the entry to every member, and waits for
their answers, for at most 200 ms. When a member leaves, such entries last 90 s, since a client can take over 15 s to reconnect. That costs one message for each member and one round trip
for each such rename or deletion, and 200 ms while a member is silent.

**Open.** The entries are lost if all nodes crash or stop, and a node that is cut off from the client's next one cannot send them. Storing them would add a sync to each such removal, and
a lookup to each creation.

**Test.** `tests/integration/permissions/test_moved_saves.py`, with the expected failure `test_all_nodes_crash_during_a_save`.

**Superseded** by [one rule](../save-permissions.md), which also ends what is called open here.
