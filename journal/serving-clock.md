# The serving clock

## The problem

A client gets 35 s for a lease break, 14 s for a reconnection and 10 s for a resume. During a storage outage no node can serve it, so these timers ended leases,
handles and sessions whose clients had done nothing wrong. Only the resume timeout had its own clock, which stopped then.

## The decision

`Environment::serving_clock` is a `Scheduler` whose time advances only while the node is a member, has its lease and is not recovering. It samples that every 100 ms, and counts at
most 200 ms of one interval, which excludes a pause of the process. A `Timer` or `SleepFor` on it needs no other change.

| Timer | Clock | Reason |
|---|---|---|
| One that a client must meet | Serving | The client could not have met it |
| A node's lease, a kill timer | Real | Other nodes rely on it, and the outage is what it is for |
| A lock request's timeout, the 15 s within which a failed node's locks are released | Real | A waiting client relies on it |

The up to 3 s from the start of an outage to the end of the node's lease count.

## Options

| Option | Result |
|---|---|
| Derive the time from the lease's expiry | Exact, and needs no timer, but misses a recovery and a short pause |
| Tick only while a timer is pending | A deadline that is compared in a loop would silently run in real time |
| Tick always | Chosen. It costs ten wakeups per second |
