# An expired holder's overwrite emptied a saved file

**Found by** an independent test of file data and its caches.

**Symptom.** The holder saved by `OVERWRITE_IF` under its outdated lease. The open truncated, the write was refused, and the file was empty.

**Cause.** Only Linux's truncation was refused, and only at the start of the open.

**Fix.** The truncation's reservation checks the lease of the open's key, before and after its waits, like any change.

**Cost.** That save fails with `INVALID_PARAMETER` until its client has answered the break.

**Tests.** The cases `overwrite` of `test_outdated_cache_changes_nothing`.
