# A node beside busy peers refused its shares

**Found by** an independent test of 400 desktops that connected through a restarted node. After 120 s, 260 had no share.

**Cause.** The partners were too busy to complete the coherence probe, and each waiting share repeated it, one at a time.

**Fix.** Such a result holds for the volume for 20 s. The periodic check of the roots repeats the probe.

**Cost.** None.

**Test.** `SharesOfAVolumeShareAProbeThatItsPartnerDoesNotComplete`.
