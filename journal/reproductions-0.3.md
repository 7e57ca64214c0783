# The testers' reproductions

[The archive](reproductions-0.3.tar.xz) has the scripts of independent testers (models), as they wrote them. They are evidence, not part of the
suite. Each directory's `FINDS.md` has the causes, and ends with the leads that nobody has followed. Unpack it in the project's root, and run a script
from there as root: it exits with 1 if its bug exists. Those that compare versions expect earlier builds in `build/0b22942`, `build/ba1ee5f` and `build/0cdcae93`.

The scripts of eight earlier testers were lost. Their finds remain as the project's tests and in this journal.

## Checks that became looser

A reviewer (a model) found several beside the stricter ones. They are corrected: the [history checkers](second-review-of-checks-0.3.md), the
[tests with two links](bugs/client-link-evicts-node.md) and [one of a handover](bugs/move-to-node-without-storage.md).

Later reviewers (models) found more, which [the third review](third-review-of-checks-0.3.md) corrected. The simulator's call of an administrator is [strict again](bugs/no-start-after-power-loss.md).
