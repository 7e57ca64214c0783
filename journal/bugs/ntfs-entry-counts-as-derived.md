# A group's entry with every right but `delete` turned the traverse bypass off

**Found by** an independent comparison of the fixes of access with 0.4.0. NTFS trees use that entry against accidental moves.

**Cause.** [The mark of a derived DACL](stored-mode-entries-pass-closed-directory.md) was recognized by its rights alone.

**Fix.** The entry must be for a Unix user or `CREATOR OWNER`, or the DACL must name a Unix group.

**Cost.** None.

**Tests.** `test_entry_with_every_right_but_delete_keeps_the_bypass`.
