# A close behind a waiting rename keeps its lease

**Found by** `test_random_requests.py`.

**Symptom.** Two SMB clients each send a rename and a close of one leased file without waiting: both stall for 35 s.

**Cause.** A close waits for its handle's rename, which waits for the break that the other client's close would end.

**Open.** Release 0.4.0 has it too. Ending the lease when the close arrives would give `SHARING_VIOLATION` to an open that now waits for that close, and would let it pass the handle's cached writes.

**Expected failure.** `test_close_behind_a_waiting_rename_ends_its_lease`.
