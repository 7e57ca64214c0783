# The right `modify` on a directory deleted a colleague's file of mode 0600

**Found by** an independent comparison of the fixes of access with 0.4.0. It also renamed a directory of mode 0700.

**Cause.** [The fix for symbolic links](modify-right-cannot-delete-link.md) ignored the entry's own mode.

**Fix.** The user must also be able to write the entry.

**Cost.** None.

**Tests.** `test_right_to_delete_new_files_spares_a_private_one_without_a_descriptor`.
