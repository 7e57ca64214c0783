# Linux 6.12 renamed a saved file to a random name

**Found by** an independent test that saves by rename during crashes and resets.

**Symptom.** A rename that a disconnection had interrupted succeeded, but its target kept the old content, and its source was gone. That happened about once in 30 crashes, also with `cache=none`.

**Cause.** The client encrypts the new name in place, and replays the request from that buffer, without a flag.

**Fix.** The name's terminator is ciphertext too. The node refuses an encrypted rename or link of Linux whose terminator is not zero, with the status after which the client repeats a rename from a new buffer. A link fails with `EINVAL`.

**Open.** One such request in 65,536 has a terminator of zero. The source suggests the same defect for a replayed size, times or path of an open; those have not been reproduced.

**Tests.** `test_rename_to_a_resent_ciphertext_is_refused`.
