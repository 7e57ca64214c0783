# `migrate` admitted users whom Samba refuses

**Found by** two independent testers (models) of the operator's tools, who compared with smbd 4.17.

**Causes.** The prefix that tells a group from a user was dropped, and the cluster accepted either kind. `-valid = no` was unknown. A share's value
replaced the global `hosts allow`, `hosts deny` and required encryption, which smbd checks for the whole connection, and global lines below the share
were not seen.

**Fix.** A list's entry has a kind, which the cluster checks, since only it can resolve a domain's names. `-valid` is read like `available`. The final
global values of those parameters, and an unreadable `include`, apply to every share. A third tester found that `config file` and a module with
an instance name were dropped too; they now need consent, as do `config backend`, `root directory` and `username map`.

**Tests.** `test_apply_tells_users_from_groups` and `test_share_cannot_lift_a_restriction_of_the_server` in `tests/integration/cli/test_migration.py`.
