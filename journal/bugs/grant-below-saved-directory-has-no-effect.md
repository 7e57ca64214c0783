# A grant below a saved directory or a home had no effect

**Found by** an independent comparison of the fixes of access with 0.4.0. A user who could list the directory could not open a subdirectory's files after `acl set --recursive` on it. That user could
not move a directory within it either.

**Cause.** [The limit on inheriting files](listable-directory-save-publishes-files.md) exempted only a file with a protected DACL, and a move ignored the limit of its target.

**Fix.** Entries that were set on a file, or on a directory between it and the limit, widen that limit. A move between two directories with the same limit is allowed.

**Cost.** Moving a directory out of such a limit is still refused, since it can have other users' files.

**Tests.** `test_later_grant_applies_below_a_listable_saved_directory`, `test_directory_moves_within_a_saved_directory_that_withholds_its_files`.
