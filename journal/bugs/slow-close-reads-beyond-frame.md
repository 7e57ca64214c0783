# The slow close of an unreported handle read beyond its frame

**Found by** an independent test with random requests against a daemon with AddressSanitizer.

**Cause.** `HandleSlow` and `Suspend` indexed the current request, but a frame has none while it closes the handles of a lost channel.

**Fix.** Both check for one, and every build checks the index.

**Test.** `test_slow_close_of_a_handle_that_a_lost_channel_did_not_report` in `test_overlapping_lifetimes.py`.
