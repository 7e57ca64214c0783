# A silent node leaves idle handles with one backup

**Found by** the simulator, in 1 of 39,000 seeds (seed 8070 of that commit).

**Symptom.** Of four nodes, one hangs. Two seconds later two others crash together. 28 of 60 persistent handles are lost, although they have been idle for
over 3 s. If all three nodes fail at once, none is.

**Cause.** A suspicion changes the nodes of the backups. `BackupSender::Relocate` then replaces all of a handle's copies by a first one. The further copies follow
only when each node with an outdated copy has answered, or can be bypassed. Among fewer than five members the silent node cannot, so they wait for its eviction.

**Open.** No fix was tried. The copies on the present nodes would have to stay, which changes the [rules of anchors](../../tests/model/guard_copies.pml). The
simulator excuses a loss if three nodes were absent, and the third one's silence has preceded or accompanied the last two failures among fewer than five members.

**Expected failure.** `SeveralCrashesTest.IdleHandlesSurviveTwoCrashesBesideASilentNode`.
