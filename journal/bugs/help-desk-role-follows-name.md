# A reused group name got the help desk's role

**Found by** an independent tester (a model) of permissions, who renamed two groups in a domain.

**Cause.** `help_desk_group` was resolved for each request.

**Fix.** The cluster stores the name's SID when `config set` runs. For a name from a file or an earlier release, or of a group that does not exist yet, it does so at a
node's start and after each change of the accounts. Waiting for the first use left a gap, which a tester of the fix showed.

**Test.** `test_help_desk_role_stays_with_its_sid` in `tests/integration/test_revocations.py`.
