# Linux sent requests unencrypted while it logged on again

**Found by** an independent tester (a model) of saves, with the kernel's client.

**Symptom.** During a planned stop, a program's `stat` or `open` failed with `EACCES`, and its path was readable on the network.

**Cause.** Only the session's flag demanded encryption. Linux apparently lacks that flag between the two steps of a new logon, and the node refused what it prepared then.

**Fix.** For Linux, the tree connect's response demands encryption too. The client keeps that flag across logons.

**Test.** `test_request_during_a_new_logon_is_not_denied` in tests/kernel, which failed before.
