# A save over a file with a restricting mode locked everybody out

**Found by** an independent tester (a model) of the fixes of permissions: after `chmod -R o=` on a tree of Samba's, or a copy without POSIX
ACLs, nobody could read a saved file. A recursive watch also missed changes there.

**Cause.** The intersection of [the descriptor and the mode](chmod-ignored-without-digest.md) compared accounts, and the two name
different ones.

**Fix.** The share's GID counts as everybody, the mode's accounts keep what everybody has, and the user keeps its own access.

**Test.** `test_save_over_a_copy_without_posix_acl_keeps_its_readers`.
