# A Linux mount without leases overwrites a replacement

**Found by** an independent test (a model) of saves, with the kernel's client.

**Symptom.** A Linux mount with `nolease` loses its connection, and another client replaces an open file: the old descriptor
overwrites the new one. With leases, only a racing open by another thread allows that.

**Cause.** Linux opens the path again without a reconnection, and that request equals a program's own open. With leases, a second
thread's open can take the refusal that was meant for the replacement; that race has no test.

**Open.** [Two attempts](linux-descriptor-follows-name.md#failed-attempt-no-leases) failed. A third review of the requests found
no field that distinguishes the two opens.

**Expected failure.** `test_lost_handle_without_a_lease_writes_to_no_other_file`.
