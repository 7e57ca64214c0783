# Adding a node reinstated a replaced secret

**Found by** an independent tester (a model) of the operator's tools, who followed the manual. No host had the new secret afterwards, so every
SMB logon failed, while `doctor` passed.

**Cause.** The steps for replacing the secret left the copies in `office` as they were, and those for adding a node copied all files from there
to every host.

**Fix.** The replacement changes the copies in `office`. Adding a node copies only `godwitd.toml` to the existing hosts, so even an old copy destroys
nothing, and the command refuses copies that differ. `doctor` checks that the secret decrypts the stored passwords. A daemon still starts with a secret
that does not, because that is how an administrator recovers from a lost one.

**Tests.** `tests/integration/test_secret_replacement.py`.
