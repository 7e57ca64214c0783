# `listdir` never connected its share again

**Found by** an independent tester (a model) of the clients and commands. After a node's kill while the user
had no access, it failed forever with `NETWORK_NAME_DELETED`.

**Cause.** Listings bypassed the code that forgets a failed tree.

**Fix.** All requests share that code. A tree counts as connected for one epoch, and a request that followed a
new session's failed `tree_connect` is repeated.

**Tests.** `test_listing_connects_share_again_after_failed_attempt` in
`tests/integration/protocol/test_python_outcomes.py`.
