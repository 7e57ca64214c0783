# A slow fence gave a stat an I/O error

**Found by** the fault scenario `isolation-staggered-failures`, in 1 of 48 runs, without any fault of the storage.

**Cause.** The recovery of a deletion waited for a second failed node, which was removing that file. After 5 s it counted as failing, and so
failed the requests behind it.

**Fix.** A step that waits for another node fails no request.

**Test.** `RecoveryThatWaitsForAnotherNodeFailsNoRequest`.
