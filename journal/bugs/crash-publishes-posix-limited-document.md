# A crash during a save published a document that only its mode made private

**Found by** an independent tester (a model) of permissions, with a file of Samba's after `chgrp` and `chmod`.

**Cause.** `IsPrivateFile` accepted inherited entries without checking the POSIX limit, so no other node learned the name.

**Fix.** It checks that limit. The same comparison ignored the rights to append, execute, change the entries and take ownership, which it now counts.

**Test.** `test_other_node_learns_the_name_of_a_file_that_its_mode_makes_private` and `test_creation_adds_no_right_that_leads_to_the_data`.
