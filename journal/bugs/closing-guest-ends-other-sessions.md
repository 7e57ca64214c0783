# Closing a guest's session ended every session of its host

**Found by** an independent test of Computer Management's calls.

**Cause.** A guest is listed with an empty name, and `NetrSessionDel` took an empty name for an absent filter.

**Fix.** Only a null pointer selects every user; an empty name selects the guests.

**Cost.** None.

**Test.** `test_closing_a_guest_ends_no_other_session_of_its_host`.
