# A directory was renamed past an unfenced node's handles

**Found by** a review (by a model) of the manual against P2, and then reproduced with a failing fence agent.

**Cause.** A rename stops asking an evicted node when its lease ends, and the records of that node's opens have no paths.

**Fix.** While a node is evicted and not dead, the rename lists the tree below the directory and probes each file's record. Awaiting the node
instead would block every directory rename for as long as a fence fails. A handle without data or delete access conflicts with nothing, so it is not seen.

**Cost.** During that time a rename reads its whole tree, and raises its barrier twice.

**Test.** `test_open_file_keeps_its_directory_from_being_renamed` in `tests/integration/test_unfenced_node.py`.
