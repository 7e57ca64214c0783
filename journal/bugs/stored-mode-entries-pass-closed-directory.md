# Entries that came from a mode passed a closed directory once they were stored

**Found by** an independent test of access control (a model). Every user read a file after `acl set FILE deny:lena:write --inherit`, after a copy by a backup
program, and after `acl set --owner` on its directory of mode 0770. The reverse also showed: an inherited grant was refused below a directory
without the auto-inherited flag.

**Cause.** "Nobody has chosen these entries" was a hidden bit together with the absence of inherited flags. Any change or copy of the DACL lost
it, and it said nothing about the directory's own traversal.

**Fix.** `HasImpliedEntries` recognizes a derived DACL [by its owner's entry](../path-access.md), and such a directory is not bypassed.
It also applies to what 0.4.0 has stored.

**Cost.** A grant that is added to such entries needs traversal too, until the entries are replaced.

**Tests.** `test_entries_from_a_mode_do_not_pass_a_closed_directory`, `test_change_of_owner_keeps_a_posix_directory_closed`,
`test_copy_with_backup_intent_admits_the_same_users`, `test_inherited_grant_passes_a_directory_that_is_not_auto_inherited`.
