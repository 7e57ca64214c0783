# An escaped name selected the file with another letter case

**Found by** an independent test of the clients, on a tree with `Notes 10:30.txt` and `notes 10:30.txt`. `get -r` stored the first under both names, and `rm` of the second deleted the first.

**Cause.** The search for the exact spelling compared the client's escaped name with the stored one.

**Fix.** Among several spellings, it also compares the escaped form.

**Cost.** None for a name with one spelling.

**Test.** `test_escaped_names_that_differ_in_case_select_their_own_entries`.
