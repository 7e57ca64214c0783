# A missing log entry was replaced by a view

**Found by** an independent tester (a model) of damaged log entries. One file of `log/` was lost while all nodes were down. Two
nodes then served different databases. With another index, nodes with complete replicas reported a rollback.

**Cause.** The exponential search for the tail took the gap for the end, and the next view was linked there. The log then looked
complete, and nothing checked that a batch follows its predecessor. A running master did the same in a failover, because its search
begins at the latest view.

**Fix.** A search that does not begin at a former tail lists `log/` first: at a start, and before a view or an address assignment
is appended. A gap then behaves like a damaged file: a node that needs it names it, and the others serve. That cannot see the loss of
the last entry, so each batch also names its predecessor, and a member exits if a view has the index of its last batch.

Refusing to start at any gap was rejected: the nodes that have applied the entry are the ones from which to take a backup.

**Cost.** One listing of at most about 8,000 names per view, and 20 bytes per batch.

**Tests.** `test_missing_entry_is_not_taken_for_the_end` and `test_failover_does_not_fill_a_gap` in
`tests/integration/test_lost_log.py`; `AViewInPlaceOfAnAppliedBatchStopsTheMembers` and `ABatchThatFollowsAReplacedOneIsRefused`.
