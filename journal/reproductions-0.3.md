# The testers' reproductions

[The archive](reproductions-0.3.tar.xz) has the scripts of six independent testers (models), as they wrote them. They are evidence, not part of the
suite. Each directory's `FINDS.md` has the causes, and ends with the leads that nobody has followed. Unpack it in the project's root, and run a script
from there as root: it exits with 1 if its bug exists. Those for upgrades expect earlier builds in `build/0b22942` and `build/ba1ee5f`.

The scripts of eight earlier testers were lost. Their finds remain as the project's tests and in this journal.

## Checks that became looser

A reviewer (a model) found these beside the stricter ones. Those of the two history checkers are [corrected](second-review-of-checks-0.3.md).

| Check | Now accepts |
|---|---|
