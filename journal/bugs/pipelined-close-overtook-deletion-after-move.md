# After a move, a pipelined close overtook its handle's deletion

**Found by** an independent test of planned moves and reconnections.

**Symptom.** The deletion got `FILE_CLOSED`, and the file remained.

**Cause.** The request first connected the imported tree, and had no call on its handle meanwhile.

**Fix.** A close waits for its handle's lookups of the tree. That also covers a lookup after a change of the share.

**Test.** `test_pipelined_close_follows_its_deletion` in tests/integration/smb/test_moved_handles.py.
