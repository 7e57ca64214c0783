# Four faults of the handles that a planned stop keeps

**Found by** an independent tester (a model) of recorded histories. The tests are in tests/integration/smb/test_retained_locks.py.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After SIGTERM, a directory above a locked handle could be renamed, and the reconnection failed | A placeholder had no path that a barrier could find | It pins its path while its reconnection is awaited | `test_directory_rename_takes_no_lock_after_a_stop` |
| A drained node's locks lasted 17 s after its failure | Each restoration or adoption started the 14 s again | The handle's copies carry the remaining time | `test_node_failure_does_not_extend_the_wait` |
| A blocked read kept its client's other handles from reconnecting | All moved in one session, which waited for the read | A file with a request or unsynced write gets its own session, of at most 16 | `test_blocked_read_delays_no_other_reconnection` |
| Two overlapping stops lost up to 13 of 400 handles | Each was offered once, perhaps to a node that had already handed its own over | Such a node adopts none. The offers follow the view, and go to another peer after 1 s of silence | `test_stop_hands_a_slow_handle_to_a_node_that_still_runs` |

**Cost.** The retention sessions count against the node's limit of sessions.
