# A save of an existing file with a blocked name lost both versions

**Found by** two independent tests of administration, with `sed -i` on a Linux mount.

**Cause.** The patterns also refused a rename over the existing file. Linux then deleted the target, was refused again, and `sed` removed its temporary file.

**Fix.** They apply only to new names: not to a name that exists, that a file keeps in a move, or that the node's tunnel cache has seen removed in the last 15 s. An independent test of that fix found that the cache omitted names such as `*.tmp`; it now keeps them, without passing on their creation times.

**Test.** `test_existing_file_with_a_blocked_name_can_be_saved_and_moved`.
