# The disconnection of an idle tree waited for another share

**Found by** an independent test of a blocked write beside a `TREE_DISCONNECT`, and of a waiting open beside a DFS referral, which uses a temporary tree.

**Cause.** The disconnection waited for all earlier changes of its session, because a handle that it closes can protect them.

**Fix.** A tree without handles does not wait. One with handles still does.

**Cost.** None.

**Test.** `test_disconnection_of_an_idle_tree_passes_a_blocked_write`.
