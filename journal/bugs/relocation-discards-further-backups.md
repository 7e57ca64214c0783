# One crash left idle handles with one backup

**Found by** an independent test of known issues. Two more crashes within 3 s lost a tenth of them.

**Cause.** After a relocation, the further copies awaited the delay that spares short-lived handles.

**Fix.** A handle that had further copies gets them again at once.

**Test.** `IdleHandlesKeepThreeBackupsAfterAnotherNodesCrash`.
