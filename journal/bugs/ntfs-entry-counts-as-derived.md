# A group's entry with every right but `delete` turned the traverse bypass off

**Found by** an independent comparison of the fixes of access with 0.4.0. NTFS trees use that entry against accidental moves.

**Cause.** [The mark of a derived DACL](stored-mode-entries-pass-closed-directory.md) was recognized by its rights alone.

**Fix.** The DACL must also have an entry without `delete` for a Unix SID or `CREATOR OWNER`. Asking for a Unix group missed a file that inherits only from named users.

**Cost.** None.

**Tests.** `test_entry_with_every_right_but_delete_keeps_the_bypass`, `test_inherited_posix_entry_of_a_user_does_not_pass_a_closed_directory`.
