# A user deleted the root of his home share

**Found by** an independent test of access, with a parent of mode 0770. The directory's quota went with it.

**Cause.** The tests for a root knew only the share's.

**Fix.** A home tree grants no right to delete its root, whatever the parent allows.

**Cost.** None; the directory's own descriptor already withheld that right.

**Test.** `test_user_cannot_delete_the_home_directory`.
