# `migrate` dropped the lines above `copy`

**Found by** an independent tester (a model) of the operator's tools: a share with `valid users` above its `copy` line was opened to every user.

**Cause.** `copy` replaced all of the share's parameters. In Samba it supplies only those that the share has not set, which `testparm` confirms.

**Fix.** The share's own lines stay.

**Test.** `test_copy_keeps_the_lines_that_precede_it` in `tests/integration/cli/test_migration.py`.
