# The sticky bit kept Samba from renaming colleagues' files

**Found by** an independent tester (a model) of upgrades, backups and permissions. It was caused by the
[fix for deletions on the storage](add-right-deletes-on-storage.md).

**Cause.** `modify` lacks `delete-child`, so each team's directory became sticky, and stayed so. Samba renames as the user.

**Fix.** A `delete` that files inherit counts as `delete-child` for the mode, also that of an inherit-only entry, which the first
fix missed, unless files inherit a denial of it. A change that no longer needs the bit clears it.

**Cost.** A colleague with `modify` and direct access to the storage can remove a private file in that directory, as on a tree that Samba has written.

**Test.** `test_samba_renames_a_colleagues_file_with_the_right_to_modify`.
