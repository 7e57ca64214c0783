# A node that was enabled after a ban had outdated certificates and secrets

**Found by** an independent test of the operator's tools. After `replace-authority`, the sessions that returned to it were lost. After a new secret, its SMB logons failed.

**Cause.** A banned daemon keeps running, and reloads and restarts reach only members.

**Fix.** It asks for no admission while its view excludes it, and restarts when that ends.

**Cost.** One more restart per `node enable` after a ban.

**Test.** `test_enabled_node_has_the_files_that_were_installed_during_its_ban`.
