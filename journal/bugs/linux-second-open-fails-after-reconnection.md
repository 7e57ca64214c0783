# A program's own open failed on Linux after a reconnection

**Found by** an independent test of the fix for [the replayed open](linux-replays-replacing-open.md), which caused it. No release has it.

**Symptom.** Within 30 s of a reconnection, a program on Linux 6.12 opened a recently saved file for reading, and then for writing. The second open took 5 s,
and failed with `EBADF`. With `smb.leases = false`, a process whose lost descriptor had been refused could never open that path again.

**Cause.** The probe took any handle of the client that had not reconnected for a lost one, also one of the new connection. And the record of a refused replacement lasted until the
descriptor's next use, which a closed one never has.

**Fix.** A lease key that has a handle on the node needs no probe. The record ends 5 s after the first open that matches it.

**Cost.** In those 5 s, the process's own open of the path still fails if it has the old lease key or none.

**Tests.** `test_second_open_without_caching_is_no_replay`, `test_program_opens_the_path_again_after_its_descriptor_has_failed`.
