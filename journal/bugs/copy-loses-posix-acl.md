# A restore without POSIX ACLs published private files

**Found by** an independent tester (a model) of permissions and the operator's tools: after `rsync -aX`, which omits POSIX ACLs, every user
of the share read a private file.

**Cause.** The digest no longer matched, so the mode applied. Its group bits were the former mask, and every user has the share's group.

**Fix.** If the digest belongs to no plain mode, and the descriptor needs named entries that the file lacks, both the descriptor and the
mode apply.

**Cost.** `setfacl -b` followed by `chmod g+r` no longer widens a descriptor. Reading the permissions of such a file takes up to 1,024
digests.

**Test.** `test_copy_without_posix_acl_stays_private`.
