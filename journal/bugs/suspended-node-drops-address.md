# A suspended node dropped its public addresses

**Found.** By independent testers (models) of the storage and of fencing. A 75 s outage of the whole storage ended the
idle sessions at public addresses, and with slow storage no host had one node's address.

**Cause.** An address lived only as long as the lease, rounded down to whole seconds, although nobody else takes it
before an eviction. The node's keepalive probes then went unanswered.

**Fix.** While it hears a majority, a node renews its addresses until the kill timer's deadline. A valid lease gives a
lifetime of at least 1 s.

**Cost.** After the eviction of a suspended node, two hosts can have its address for 2 s, as after a crash. The new
holder's announcements outlast that.

**Test.** `test_suspended_node_keeps_its_address`.
