# A planned move between two steps of a save published a private document

**Found by** an independent tester (a model) of maintenance.

**Cause.** Only the node that had removed the document's name remembered its permissions.

**Fix.** A node sends its recently removed names to a destination before each transfer, and to all serving nodes in a stop or forced drain. After a crash between the two steps they are still lost. That is open: it would take a replica of each removed name, acknowledged before the removal is.

**Cost.** About 50 bytes for each name and destination.

**Correction.** A second tester (a model) showed that the first fix sent only the latest 4,096 names, and none to the restarted node, to which the address returns. Both are sent now
(`TunnelCacheTest.ExportsEveryNameOnceAndKeepsItsExpiry`, `test_smb_client_returns_to_its_restarted_node`).

**Test.** `tests/integration/permissions/test_moved_saves.py`, with an expected failure for the crash.
