# A watch read its handle after that had reconnected at another node

**Found by** an independent test of reconnections.

**Cause.** `DiscardCopies` freed the open, but not the extension with the watch, which another task's reference kept alive.

**Fix.** `DurableTable::Remove`, which precedes every end of an open, resets the extension.

**Test.** `test_watch_ends_when_its_handle_reconnects_at_another_node` in `test_overlapping_lifetimes.py`.
