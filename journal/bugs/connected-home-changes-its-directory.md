# A connected home share switched to another directory

**Found by** independent tests of the operator's tools and of access. After `share add appdata --home-directories`, alice's connected `\\server\alice` saved into `appdata`. After a rename in the domain, a connected user read the home of the earlier account with her new name.

**Cause.** Each change of the policy resolved the tree's name again, and only the connect checked the directory's owner.

**Fix.** A tree keeps the share and directory that its connect has selected, also through a move. Whenever it gets another root, it checks the owner again. A new share of homes has a higher rank than the existing ones, so a user's own name keeps its meaning for new connections too.

**Cost.** One check of the home directory after a move.

**Tests.** `test_new_share_changes_no_connected_home`, `test_moved_session_keeps_its_home`.
