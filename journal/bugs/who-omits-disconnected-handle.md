# A disconnected handle refused others, and could be neither found nor closed

**Found by** independent tests (models) of connection moves and of the operator's tools.

**Symptom.** A persistent handle kept its share mode and locks for up to 300 s. `who` showed nothing, and `handle close` exited with 3.

**Cause.** Both visited only sessions, and such a handle has none.

**Fix.** A report of handles has an entry for each disconnected handle, under that handle's ID, which is equal on every node. A forced
close accepts that ID, or the earlier one.

**Cost.** A query also visits the node's durable handles, in slices.

**Remains.** Between a node's crash and the restoration of its handles, `who` shows only what that node may have held.

**Test.** `test_disconnected_handle_is_listed_and_can_be_closed`.
