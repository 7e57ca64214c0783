# The save of a listable directory published its files

**Found by** an independent test of access control (a model): everybody could list a directory, but its files inherited only one group. After it was replaced,
everybody read them.

**Cause.** Both the decision that a directory is private and its limit used only the entries that apply to the directory itself.

**Fix.** The decision also compares what files and subdirectories inherit, and default ACLs. The limit is also at most what the directory passes
on, except for a file that the user owns or whose entries somebody has protected.

**Cost.** More removals of directories count as private.

**Test.** `test_save_of_a_listable_directory_keeps_its_files_private`.
