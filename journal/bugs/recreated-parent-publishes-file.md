# A private file was published if its directory was created again too

**Found by** an independent test of access control (a model), with the requests of version control and synchronization programs.

**Cause.** A removed name's key has its directory's identity, so that it survives that directory's rename.

**Fix.** The entry also has a hash of its path, and either matches. Release 0.4.0 ignores that field. A second entry for the path would have
doubled the log's writes. A private file that stays inside a renamed public directory has lost no name, so the rule does not cover it.

**Cost.** Nine bytes and an index node per entry.

**Test.** `test_private_name_outlasts_its_directory_until_it_inherits_again`.
