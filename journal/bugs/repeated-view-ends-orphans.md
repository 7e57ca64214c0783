# A new share ended all orphans

**Found by** an independent test of the core. `share add` after a crash released persistent handles' locks.

**Cause.** It appends a repeated view, which raises every presence counter. Each node took that for its own absence.

**Fix.** A change of the bucket map says whether it is a rebuild, which keeps guards and copies.

**Test.** `GuardSurvivesARepeatedView`.
