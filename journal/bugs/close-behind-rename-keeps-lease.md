# A close behind a waiting rename keeps its lease

**Found by** `test_random_requests.py`.

**Symptom.** Two SMB clients each send a rename and a close of one leased file without waiting: both stall for 35 s.

**Cause.** A close waits for its handle's rename, which waits for the break that the other client's close would end.

Two deletions did the same.

**Fix.** A close that has waited for 1 s, and only for renames, links or deletions, ends its handle's share in the lease once its session awaits a break. Its client has given that cache up by the close.

**Rejected.** Ending it at once: an open that waits for the break would then get a sharing violation from a handle that is about to close. Ending it beside a write: the lease decides whether that write is outdated.

**Cost.** Such an open can get that error if the closing client itself awaits a break for over 1 s. At first any slow rename caused it, as an independent test found.

**Tests.** `test_close_behind_a_waiting_request_ends_its_lease` and `test_open_waits_for_a_close_behind_a_slow_rename`.
