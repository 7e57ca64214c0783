# A demoted administrator of 0.1.0 kept root's files

**Found by** an independent tester (a model) of the operator's tools: after an upgrade and `user demote`, the first administrator still read root's files of mode 0600.

**Cause and fix.** Release 0.1.0 mapped it to UID 0, which alone gave it root's SID. Only administrators get that now.

**Test.** `test_demoted_administrator_of_version_1_loses_the_files_of_root` in `tests/integration/permissions/test_private_files.py`.
