# A directory's execute bit made its files readable

**Found by** an independent tester (a model) of permissions and the operator's tools: below a directory of mode 0711, `acl set FILE
--inherit` let every user read a private file over SMB.

**Cause.** The descriptor that is derived from a mode passed the right to traverse on to files.

**Fix.** It passes that right on to directories only, and denies it for files to a class that cannot read.

**Test.** `test_execute_bit_of_a_directory_reads_no_file`.
