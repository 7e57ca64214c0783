# A moved handle read a file with an outdated size

**Found by** simulator seed 282000381 on 189e7d8f.

**Cause.** An open revalidates its own node's data cache. A handle that was opened after a direct change then moved
to a node that had cached the size before that change, and its read ended early.

**Fix.** The import of a handle discards the file from the destination's cache.

**Test.** `MovedHandleSeesADirectChangeThatPrecededItsOpen`.

Seed 282000689 of the same run was an error of the simulator. A process exited between the write and the sync of an
intent, and its dirty page outlasted the fence of its mount. Its successor on that host then replayed a deletion that
the other node had not seen. A fence now discards such pages, as an eviction or a power cycle does.
