# A two-step save of a symbolic link published its private target's next version

**Found by** an independent tester (a model) of permissions.

**Cause.** Only the removed names of regular files were remembered.

**Fix.** The name of a link to a private file is remembered with that file's permissions.

**Cost.** One path resolution for each rename or deletion of a link.

**Test.** `test_save_of_a_symbolic_link_keeps_its_target_private`.
