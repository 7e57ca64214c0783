# A Linux mount shows a replaced file under its old name

**Found by** a review (a model) of the manual and the journal.

**Symptom.** While a Linux program has a replaced file open, its mount shows the old content under that name.

**Cause.** The client looks the name up through its open handle.

**Open.** No break changes that. Refusing the replacement instead makes Linux delete the target first.

**Expected failure.** `test_open_of_a_replaced_name_reads_the_new_file`.
