# A write voided a set-ID file's descriptor

**Found by** an independent tester (a model) of permissions: after a write to a file of mode 2770, a guest who had been denied could read it.

**Cause.** The write clears the bit, the descriptor's digest covers the mode, and a mismatch means a direct `chmod`.

**Fix.** A regular file's digest also matches if it does with set-ID bits added. Writing the digest again after the write would leave a window, and would not repair the files
that are already affected.

**Test.** `test_write_keeps_the_descriptor_of_a_set_id_file` in `tests/integration/permissions/test_private_files.py`.
