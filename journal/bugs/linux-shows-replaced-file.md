# A Linux mount shows a replaced file under its old name

**Found by** a review (a model) of the manual and the journal.

**Symptom.** While a Linux program has a replaced file open, its mount shows the old content under that name.

**Cause.** The client looks the name up through its open handle.

**Open.** No break changes that. Refusing the replacement instead makes Linux delete the target first. No answer to the lookup helps, in 6.1 or 6.12. With
the new file's attributes, the client makes a new inode, but `cifs_open` then finds the old handle by its path, and uses it without a request if the flags are equal. With an error, the name
appears absent, and `fstat` of the old descriptor fails too, because it sends the same request.

**Expected failure.** `test_open_of_a_replaced_name_reads_the_new_file`.
