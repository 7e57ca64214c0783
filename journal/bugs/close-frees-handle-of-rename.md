# A close freed the handle of a rename on an inner volume

**Found by** an independent test with random requests against a daemon with AddressSanitizer.

**Cause.** `AddName` awaited `EnterVolume` before it counted its call.

**Fix.** That wait counts as a call too.

**Test.** `test_close_awaits_a_rename_on_an_inner_volume` in `test_overlapping_lifetimes.py`.
