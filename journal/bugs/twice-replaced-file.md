# A flush confirmed a write to a file whose two names were replaced

**Found by** an independent tester (a model) of the fixes of renames and deletions.

**Symptom.** Two hard links of a file were open, and a rename replaced each. A write, a flush and a close then
succeeded, although no name had the data.

**Cause.** `CheckFileIsNamed` required a link count of 1, so it took the other hidden link for a name.

**Fix.** It compares the link count with the number of the file's hidden links. It counts those of all shares within the outermost
enclosing one: a second tester showed that the first fix missed a nested share.

**Cost.** Each change of a replaced file that has other links lists those directories of hidden links.

**Test.** `test_file_whose_open_links_are_all_replaced_refuses_changes` and
`test_file_that_is_replaced_through_two_shares_refuses_changes` in `test_interrupted_renames.py`.
