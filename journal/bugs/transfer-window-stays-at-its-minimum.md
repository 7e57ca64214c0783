# The transfer window stayed at its minimum after the storage had slowed

**Found by** an independent test of the fix for [delayed renewals](saves-delay-lease-renewal.md), which had introduced it. No release had it. After the storage's latency had risen from 10 to 80 ms
under continuous reads, a node read 6.5 instead of 31 MiB/s. With a blocked file, none of its other transfers above 16 KiB ran at all.

**Cause.** `TransferWindow` measured the storage's round trip only while no transfer ran, which never happens on a busy node or beside a blocked file. It blamed every later delay on its own transfers,
and the blocked ones filled its 2 MiB.

**Fix.** It also measures the round trip at its minimum size. A transfer that a whole renewal has overtaken no longer counts, because it is in no queue ahead of the renewals.

**Cost.** After a rise of the latency, the window is small for about five renewals.

**Test.** `TransferWindowTest`, `test_blocked_file_delays_no_other_after_the_storage_has_slowed`.
