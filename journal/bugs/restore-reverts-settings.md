# A restore reverted the cluster's settings

**Found by** an independent tester (a model) of the operator's tools: `db restore --with-identities` silently dropped
`smb.encryption = required`.

**Cause.** It replaced the whole reserved database, which also has the settings, the fence tests and the domain's keys.

**Fix.** Those keys keep their values. Leaving them out of a restore altogether would drop the same restriction in a new cluster, so the backup
supplies the absent ones. `config unset` stores a marker, because a deleted key would come back.

**Test.** `test_restore_keeps_the_settings_and_supplies_absent_ones` in `tests/integration/test_lost_log.py`.
