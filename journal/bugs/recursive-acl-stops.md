# A recursive change stopped at a deleted file

**Found by** an independent tester (a model) of other testers' leads: `acl set --recursive` ended at the temporary file of a running `put`, and later files kept their entries.

**Cause and fix.** It returned at the first error. It now reports each, continues and fails at the end. If an entry has vanished, it lists the directory again, since that
file may have another name.

**Test.** `test_recursive_change_continues_after_a_deleted_file` in `tests/integration/permissions/test_private_files.py`.
