# Another user's renames evicted the name of a private document

**Found by** an independent tester (a model) of permissions, with 33,000 renames between a node's crash and a save's second step.

**Cause.** The cache of removed names evicted its oldest entry beyond 65,536 additions, private or not.

**Fix.** The private names of a user who has at most 4,096 of them are not evicted.

**Cost.** The cache can grow to twice its size. Beyond that, or beyond the user's own limit, the oldest name is still evicted.

**Test.** `TunnelCacheTest.KeepsPrivateNameWhileAnotherUserExceedsTheCapacity`.
