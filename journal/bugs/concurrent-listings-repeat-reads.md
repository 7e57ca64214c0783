# Concurrent listings read each entry once per client

**Found by** an independent test of 800 desktops that listed one uncached directory at 10 ms per call. All waited over 60 s.

**Cause.** Each request read its page's uncached entries itself.

**Fix.** Equal requests share a read that starts after their arrival, through `CallGroups`.

**Cost.** One string of the uncached names per page.

**Test.** `ConcurrentListingsShareTheirReads`.
