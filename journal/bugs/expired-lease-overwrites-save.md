# An expired lease's cached write replaced a save

**Found by** an independent test of file data and its caches.

**Symptom.** A holder was silent for 35 s, and another client saved. The holder then sent its page and its acknowledgement together, as Linux does, or
first answered a break of only handle caching. The page replaced the save.

**Cause.** An acknowledgement waited only for writes under a lease that still had write caching, so it cleared the outdated state while the write was
on its way to the check. And any late acknowledgement cleared it, also one that kept write caching, which no flush precedes.

**Fix.** Each write, size change, zeroing and copy of a lease that may have cached writes is tracked from its arrival, and an acknowledgement follows
those. Only one that gives up write caching ends the expiry, and the break of the retained write caching asks for it.

**Cost.** None measured.

**Tests.** `test_outdated_cache_changes_nothing`, which generates each change after each first break, and two cases of `FileLeaseTest`.
