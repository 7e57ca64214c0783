# A migration admits users whom Samba refused

**Found by** an independent test (a model) of the operator's tools, with smbd as the reference.

**Symptom.** `migrate apply` admits users to files of the group `nogroup`, and to a `%U` share in which they had no directory. Of
several `vfs objects` it explains only one.

**Cause.** A share without `force group` gets the GID 65534, which all its users then have. A `path` that ends in `%U` becomes a
share that creates home directories. The plan has one reason per line.

**Fix.** Such a share gets the GID 2147483646, which no existing file has; only its guests keep `nogroup`. 65533 was rejected, since it is
within a usual range of `idmap config`. A migrated share of home directories has `requires_existing_home`, and answers a user without one with
`BAD_NETWORK_NAME`, as Samba does. Listing the existing directories' names as users was rejected: it cannot be combined with a group in
`valid users`. The plan has a reason for each module.

**Cost.** A directory that Samba's `root preexec` would have created needs a `mkdir`. A node of 0.4.0 ignores the flag. A daemon in a user
namespace needs that GID mapped.

**Tests.** `test_only_guests_have_the_group_nogroup`, `test_migration_admits_no_user_without_a_directory`,
`test_plan_gives_a_reason_for_each_module`.
