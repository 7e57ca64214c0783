# The scope of a handle with many locks omitted its writes and truncations

**Found by** an independent test of the core, which paused a node twice while a handle with 70 locks had a blocked call. A late truncation destroyed a flushed write, and a returning node aborted with "restored range conflicts".

**Cause.** Beyond 64 ranges, `FileClaims::GetScope` stood for all of a handle's ranges with one exclusive range, which conflicts with no resize.

**Fix.** It adds an unlimited range for each mode that the handle has.

**Test.** `ClaimScopeTest` compares random handles' scopes with their ranges.
