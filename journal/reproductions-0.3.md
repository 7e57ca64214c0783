# The testers' reproductions

[The archive](reproductions-0.3.tar.xz) has the scripts of six independent testers (models), as they wrote them. They are evidence, not part of the
suite. Each directory's `FINDS.md` has the causes, and ends with the leads that nobody has followed. Unpack it in the project's root, and run a script
from there as root: it exits with 1 if its bug exists. Those for upgrades expect earlier builds in `build/0b22942` and `build/ba1ee5f`.

The scripts of eight earlier testers were lost. Their finds remain as the project's tests and in this journal.

## Checks that became looser

A reviewer (a model) found these beside the stricter ones. None has been corrected yet.

| Check | Now accepts |
|---|---|
| `tests/promises/promise_checker.py` | Any early `LOCK_NOT_GRANTED` with a cause at any instant, not only one that prevents a deadlock. Runs on streams skip the required counters |
| `tests/fault/checker` | `BAD_NETWORK_NAME` during an unmount; a later end of a session after a forced close; late answers for blocked files and failed nodes; `late_release` in Ceph's deadlock. Also, without a review, a name that stays delete-pending for 15 s after a failed unlink |
| The simulator | An open after a deletion, if any unanswered open can have created the file |
| `SourceIsNotEvictedWhileTheDestinationsStorageStalls` | Lost sessions |
| The tests with two links | They no longer use the default ARP setting |
