# Deleted files expired too early, or never

**Found by** independent tests of names and of administration. A share with 7 days expired the bin of an inner share with 90. One clock that was wrong by 40
days emptied every bin. An inner volume's bin never expired after its user had emptied the outer one.

**Cause.** The expiry found inner bins by the copies in the outer one, applied the outer share's period to them, and trusted its host's clock.

**Fix.** A bin has the longest period of the shares that use it, the date is the median of several clocks, and an index lists the inner bins. See
[the design](../recycle-bin.md#expiry).

**Cost.** One message to each new member, and one walk of each share that has a bin.

**Test.** The last five tests of `tests/integration/permissions/test_recycle_bin_protection.py`.
