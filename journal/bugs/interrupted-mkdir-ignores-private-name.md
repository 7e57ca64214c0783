# A directory with a private name was public after a crash in its creation

**Found by** an independent test of access control (a model), on FUSE.

**Cause.** `DirectoryCompleter` planned the inherited permissions itself, without the removed name.

**Fix.** It calls `PlanCreation`, as every other creation does. No cost.

**Test.** `test_completed_directory_with_a_private_name_is_private`.
