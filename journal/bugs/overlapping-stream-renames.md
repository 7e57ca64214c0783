# Two renames of one stream handle crashed the node

**Found by** an independent test with random requests against a daemon with AddressSanitizer.

**Cause.** The second kept a reference to the stream's claim during a lease break, and the first replaced that claim.

**Fix.** A rename waits for an earlier one before it reads the claim.

**Test.** `test_second_rename_of_a_stream_awaits_the_first` in `test_overlapping_lifetimes.py`.
