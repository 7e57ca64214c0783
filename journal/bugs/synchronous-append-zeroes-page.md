# A second synchronous write of Linux 6.12 still zeroed its page

**Found by** an independent test (a model) of the fixes for Linux's client.

**Symptom.** A program that appended with `O_DSYNC` after [the first refusal](linux-6-12-corrupts-cached-files.md) zeroed the start of its log. So did one that opened the file twice.
The same check failed correct writes of Linux 6.1 and of `O_DIRECT`.

**Cause.** The page keeps the earlier write, so the padding does not consist of zeros only. The client writes a page through any handle of the file, even one whose close it has
deferred. The check took an NTLM logon without a version for a Kerberos logon, and applied to every handle of a continuously available share.

**Fix.** The check compares a write with the latest one of each handle of the lease whose open had `O_SYNC` without `O_DIRECT`. It refuses the write if that would do nothing
but zero data. An NTLM logon without a version is exempt.

**Cost.** One read of the page for each such repetition that contains a zero. A program that intends that pair of writes gets one error.

**Tests.** `test_repetition_of_a_synchronous_write_zeroes_no_data`, `test_repetition_through_another_handle_of_the_lease_zeroes_no_data`,
`test_zero_padding_succeeds_where_the_kernel_adds_none`, and `test_linux_6_12_synchronous_append_after_an_error_keeps_its_page` in tests/kernel.
