# A saved directory lost its limit

**Found by** an independent test of access control (a model): every user read its files after `smbcacls --set` had reduced its entries, and in a copy by a backup
program. Reading the code showed the same for an `acl set --recursive` that fails halfway.

**Cause.** Any DACL without the protected flag counted as inheriting. A handle's query removed the limit's bit, also with backup intent.

**Fix.** Only a DACL with an inherited entry lifts the limit. With backup intent, a query returns the bit in the reserved byte, with
`SE_RM_CONTROL_VALID`. The recursive command keeps each limit until every file has its new entries.

**Cost.** One more request per directory of a recursive change. A backup program that encodes descriptors anew still drops the bit.

**Tests.** `test_entries_that_inherit_nothing_keep_the_limit_of_a_saved_directory`, `test_copy_with_backup_intent_admits_the_same_users`,
`test_recursive_change_lifts_a_limit_only_after_it_has_changed_every_file`.
