# One failed unlink kept a replaced file's hidden link until the membership changed

**Found by** an independent test of names.

**Cause.** Every removal relied on the sweeper, which ran once per view.

**Fix.** A connection or a replacement starts a sweep if the share's last one is 10 s old.

**Cost.** One listing of the hidden directory per share and node in 10 s, while clients connect.

**Test.** `test_later_connection_removes_a_hidden_link_whose_unlink_has_failed`.
