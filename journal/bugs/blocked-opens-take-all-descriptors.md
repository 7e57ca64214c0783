# Opens of one blocked file took every descriptor permit

**Found by** a review of every storage job for its limits. With a limit of 2,048 open files, 800 opens of one blocked file, or
300 blocked closes on one volume, kept a node from opening any file on any volume.

**Cause.** The limits per file and volume applied to threads only. An open got its descriptor permit first, and kept it while
it waited for its file's limit. A descriptor whose close was blocked counted against the permits, while the cache filled its
space again. The jobs on intents and hidden links had no limit at all.

**Fix.** Permits have the same limits per file, directory and volume as jobs. The cache shrinks by what blocked calls hold.
Those jobs have keys.

**Without a key, and bounded otherwise.** The jobs of membership, commits, the audit log, addresses and the volume monitor run
one at a time. Coherence probes run one per volume, password hashes two at once, and registrations only for an administrator or
once per path. Batched closes have only directories, `O_PATH` descriptors and local files.

**Cost.** One volume has at most three quarters of the operations' descriptors, also while the cache is empty.

**Tests.** `test_blocked_opens_delay_no_other_volume` and `test_blocked_closes_delay_no_other_volume` in
`tests/storage/test_blocked_volumes.py`.
