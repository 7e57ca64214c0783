# A file with the sticky bit was readable below a closed directory

**Found by** an independent test of access control (a model), with mode 1644.

**Cause.** That bit marks an incomplete file, which the path walk lets through because its creator is about to give it a descriptor.

**Fix.** The walk lets only an empty one through, and `GetMaximalAccess` then exempts only one whose mode is private. No cost.

**Test.** `test_file_with_the_sticky_bit_stays_behind_its_closed_directory`.
