# The repair of a recycle bin left a second, empty copy of a directory

**Found by** `test_tree_is_restored_after_an_error_in_any_change`, in one run of three of the whole suite. It came from the repair of
the bins that 0.4.0 has damaged.

**Cause.** A failed `mkdir` had taken effect, and left an incomplete copy for the next deletion to adopt. The share's first expiry
completed it meanwhile, without its original's ID. The next deletion then put the files into `cad~ccc00e`, beside an empty `cad`.
Nothing was lost.

**Fix.** The repair skips an empty directory. A copy of this release gets content only once it is complete.

**Cost.** None.

**Test.** `test_repair_leaves_an_empty_copy_to_the_next_deletion`.
