# A host's failure on CephFS undid an extension whose end had been zeroed

**Found by** an independent test of file data on network storage.

**Cause.** The size was only in the host's cache. Ceph recovers it from the objects, which the hole had shortened.

**Fix.** On CephFS, a handle that shares its file syncs it before it punches a hole. A sync afterwards would leave a window in which acknowledged writes lose their size.

**Cost.** One sync per such request.

**Test.** `test_host_failure_keeps_the_size_after_its_end_was_zeroed`.
