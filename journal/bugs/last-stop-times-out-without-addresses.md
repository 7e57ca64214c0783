# The last stop timed out while its clients' addresses had no holder

**Found by** an independent tester (a model) of stops, with SIGTERM to all of four nodes and 20 ms per storage call.

**Symptom.** Durable handles lost their cached writes although their clients tried to reconnect twice a second.

**Cause.** Nodes that stopped first disconnected those clients and handed their handles over. The last node took their addresses 4.4 s into its timeout of 5 s.

**Fix.** That timeout restarts while a public address is not at a serving node, or this node has a move to complete. That ends after 10 s, because a full volume can prevent every move.

**Cost.** Such a stop takes up to 15 s instead of 5 s if a handle keeps its write caching.

**Test.** `test_timeout_of_the_last_stop_starts_after_the_addresses_have_moved`, which failed before.
