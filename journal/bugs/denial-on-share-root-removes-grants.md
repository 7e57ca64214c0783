# A denial with `--inherit` on a share's root locked everybody out

**Found by** an independent test of access control (a model).

**Cause.** A root inherited nothing, and only an empty list was refused.

**Fix.** A root keeps the entries that it has inherited, and a result without a grant is refused. Reading the directory above instead would
let entries from outside every share apply. No cost.

**Test.** `test_denial_with_inherit_locks_nobody_out_of_a_share`.
