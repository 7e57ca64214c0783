# A user's home could be a directory of a colleague, or of a predecessor

**Found by** independent tests of the documented limits and of access. bob created `alice` for everybody before her first connection, and read what she saved. A new account read its predecessor's home as a previous version.

**Cause.** Any directory to which the user could add files was accepted, and a snapshot's was not checked at all.

**Fix.** `IsHomeOfUser` decides both. It refuses a directory that another ordinary account of the cluster owns.

**Cost.** It [refused provisioned homes](provisioned-home-is-refused.md) at first.

**Tests.** `test_writable_directory_is_refused_if_a_colleague_owns_it`, `test_previous_version_of_another_accounts_home_is_refused`.
