# A reconnected handle refused writes, skipped entries or missed changes

**Found by** an independent test of planned moves and reconnections, and one of the code against MS-SMB2.

**Symptom.** At the same node, replayed writes failed for ever, a listing omitted its lost page, and the lost watch
request consumed a change. At another node, a listing restarted with `*`, and a watch missed changes.

**Cause.** The handle kept all of the front end's state at one node, and none at another.

**Fix.** A reconnection resets that state on every node. A listing that had begun fails until it restarts, and the first
watch request gets `NOTIFY_ENUM_DIR`.

**Cost.** No listing updates a backup, so after a crash each directory's listing needs the restart flag. The watch asks
for a listing even if nothing has changed, since a response can have been lost.

**Test.** `TestReconnection` in tests/integration/smb/test_moved_handles.py.
