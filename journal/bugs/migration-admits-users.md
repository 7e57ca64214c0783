# A migration admits users whom Samba refused

**Found by** an independent test (a model) of the operator's tools, with smbd as the reference.

**Symptom.** `migrate apply` admits users to files of the group `nogroup`, and to a `%U` share in which they had no directory. Of
several `vfs objects` it explains only one.

**Cause.** A share without `force group` gets the GID 65534, which all its users then have. A `path` that ends in `%U` becomes a
share that creates home directories. The plan has one reason per line.

**Open.** Not attempted.

**Expected failures.** `test_migration_gives_nobody_the_group_nogroup`, `test_migration_admits_no_user_without_a_directory`,
`test_plan_gives_a_reason_for_each_module`.
