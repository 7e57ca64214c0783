# Fourth review of the checks, before release 0.3

An independent reviewer (a model) read each changed or deleted line of the tests, checkers, models and manual after 83044e50, and had written none of them.

## Tests and checkers

| Change | Verdict |
|---|---|
| 2ebac348, `test_paused_clients.py` | **Weaker.** A new test replaced the file, and with it the 66 s pause of four clients. That test is restored unchanged, and passes |
| `test_stop_of_a_sole_survivor_keeps_locks` | **Wrong assertion.** It failed in an 8 s wait for the exit. It now fails because other clients get the locks |
| ce632185, a deadlock's refusal | Stricter in each condition |
| ce632185, a drain's view | Looser, and right. It needs a blocked link at the waiter's node, and a waiter without an interim answer, which the manual calls concurrent. A view that only ends a lease also counts as no takeover |
| da10a284, the order of waiters | Looser, and right. A waiter loses its position only once the log states that its node's lease has ended, so no client can get that grant. Held locks still count until the death |
| 64c7547d, a name that is missed during its creation | Looser, and right. Release 0.2.0 promised only acknowledged creations, and an acknowledged one still causes `stale_value`. `test_no_open_gets_the_first_file_of_a_repeated_creation` now forces the inferred cause, and shows that an open waits for the second file |
| `take_snapshot` in `test_lost_log.py` | As strict. It skips only a file that a running node deletes during the copy |
| Two tests of blocked writes and overwrites | Moved to `test_blocked_changes.py`, with more cases. The save may now wait for the blocked call, and the content must still be its own |
| `test_creation_continues_no_document_without_a_backup` | Two cases required the directory's entries after a rename. They follow the new rule, and the deletion's case remains |
| 807a63f3, the test of a client that connects during a change of an ID | It no longer requires an answer while the log entry is blocked. Both promises still fail with the server before that fix |
| The other removed marks of expected failures | The same assertions, or stricter ones |
| `OnlyStopsAndFailoversUseTheFailoverReserve`, `IsolationTest`, `test_lost_leases.py`, `unbounded.pml` | Every earlier case and mutation remains |

The expected failures were run without their marks, except the two on CephFS. Each fails in its bug's assertion, and has a known issue.

## The manual

| Change | Verdict |
|---|---|
| 77e9e1d9, delete-pending within 1 s instead of 0.5 s | Release 0.2.0 had no such limit. The new one also covers blocked storage, and an open for writing waits from 0.5 s |
| a82ff101, a directory's rename waits until a death | A delay that P4 allows. In 0.2.0 that node's handles stopped refusing the rename before its death, against P2 |
| a82ff101, an overflow after a rename above a bind mount | An overflow is always a valid answer |
| A reconnected client's writes, a sole survivor's requests and a move wait for a silent node | More waits than 0.2.0 promised. They are the recorded costs of fixes for lost saves and double grants |
| Later writes wait for an ended session's write | Too strong for a silent node, and corrected |

These open bugs had only a note in the journal or an exception in the manual. Each now has an expected failure and a known issue:

- [The stop of a drained node](bugs/stop-of-serving-drained-node.md) on a full volume loses its locks.
- [A Linux descriptor without leases](bugs/linux-descriptor-follows-name.md) overwrites a new file, also with the kernel's client. So does one whose inode number is reused
  on storage without birth times. And with `noserverino`, the program's own new open is refused.
- [A deleted name](bugs/request-waits-for-two-failed-nodes.md) waits for two fences.
- [A hang after a move's probe](bugs/replaced-master-grants-adopted-lock.md) pauses its sessions. Only a simulated cluster shows it.

Two variants that a known issue names have no test: a save whose node is cut off from the client's next one, and a save across a stop of all nodes.

Two known issues are costs of keeping a recreated document private, and so are new since 0.2.0: a rotated log keeps a restriction, and an unrelated file gets a backup's grants.

## Later changes

An independent tester (a model) read the changes of tests that followed, and accepted them with these gaps, which remain:

| Change | Gap |
|---|---|
| The checker accepts whole pages of an unanswered write | Also if no process was killed |
| A stream's later open waits for its blocked deletion | If that open succeeds, its overwrite would hide a dropped deletion |
| `test_save_waits_for_a_node_that_is_present_only_through_a_third` | It ignores the write's status |
| `test_write_that_starts_during_an_exit_replaces_no_save` | Under load, it can pass without its fix |
| `previous_node_id` | No test covers the C++ library's |

Three assertions of permissions now require narrower access, and the simulator awaits a stop before its final check. It found those as strict as before.
