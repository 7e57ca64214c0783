# `migrate apply` admitted users whom a directory above the share kept out

**Found by** an independent comparison with smbd: `hr` had mode 0750 above the share `hr/payroll`.

**Cause.** Samba passes the ancestors of `path` as the user, and Godwit opens a share's root as the daemon. The plan never examined them.

**Fix.** A share needs action if somebody may not pass one of its ancestors, by its mode or POSIX ACL, also behind a symbolic link. `--ignore parents` proceeds.

**Cost.** Such shares need that option. A plan that is made on a host without the storage cannot see them; the manual already says to run it on Samba's host.

**Test.** `test_share_below_a_closed_directory_needs_action`. The other tests of `apply` now pass that option, because only its owner may pass pytest's directory.
