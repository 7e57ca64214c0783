# The simulator failed six seeds by its own fault

**Found.** By a sweep of about 61,000 new seeds: five refusals without a cause, and one use after free.

**Cause.** For a session lost during a move, the checker took the reporter's last thawed generation as that of its
death, which is too early while a node is unfenced. And a posted task could hold a session until after its node's
destruction.

**Fix.** The generation is at least that of its hosts' deaths. A daemon discards its posted callbacks before its node.

**Test.** Seeds 7016856, 7017658, 7031279, 7041244, 7045418 and 7051141 fail on 0.2.0, and pass on 0.2.0 with only this
change. Any change of the server gives a seed another run, so they are no regression tests.
