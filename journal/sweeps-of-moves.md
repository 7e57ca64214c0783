# Sweeps of moves and reconnections

Each earlier bug of a move had its own test, so a field that no test named could still be lost. These tests know no bug.

| Test | Checks | On 0.4.0 |
|---|---|---|
| `semantics/test_disturbed_sessions.py` | The semantic tests pass with a move or a reconnection before each of their first 44 requests | Passes: they use native sessions |
| `smb/test_disturbed_clients.py` | 150 scenarios of 30 random SMB requests get the answers and leave the files of undisturbed clients | Fails with moves, passes with reconnections |
| `smb/test_ends_in_moves.py` | Nine ways to end a session or handle, at each of nine steps of its move. `moved_end_test.cc` and `moved_end.pml` do that in the simulator and in Spin | Fails at six steps |

A drain for each single request would take hours. So all tests or scenarios run at once on shared connections, and one
disturbance follows a request of each.

## What the comparison omits

| Difference | Why |
|---|---|
| Which lease an open gets, and breaks of handle caching alone | They depend on the nodes that have recently used the file, also without a move. A scenario compares the other breaks until its grants differ |
| Breaks after a lock request | [An open bug](bugs/move-breaks-lease-beside-lock.md) |
| The file position | [An open bug](bugs/reconnection-resets-position.md) |
| Watches | A moved one answers `NOTIFY_ENUM_DIR` |
| With reconnections: leases, streams, waiting locks, continued listings, links, deletions, and renames beside other handles | A reconnection may reduce or end those. `test_moved_handles.py` has single cases, and these hold the bugs of 0.4.0 |

The first version left all breaks unacknowledged across a move. A drain then failed after 20 s, because it waits for a deletion that
awaits a break. Only opens wait across a move now.
