# A close behind a waiting rename keeps its lease

**Found by** `test_random_requests.py`.

**Symptom.** Two SMB clients each send a rename and a close of one leased file without waiting: both stall for 35 s.

**Cause.** A close waits for its handle's rename, which waits for the break that the other client's close would end.

**Open.** Not attempted.

**Expected failure.** `test_close_behind_a_waiting_rename_ends_its_lease`.
