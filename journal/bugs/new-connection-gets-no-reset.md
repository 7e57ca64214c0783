# An SMB client with a new connection was not told of its node's failure

**Found by** a developer (a model), who tried a reviewer's suspicion (D21) in network namespaces.

**Symptom.** A node lost its link just after a logon. The idle client got no reset, so it could use its cache after others had written.

**Cause.** A holder published its connections once a second, and the address's next holder resets only those.

**Fix.** An SMB logon publishes its connection at once, before any lease can be granted.

**Limit.** Until the reset, and until a sent break of read caching arrives, the client uses its cache. That break has no acknowledgement, and a cache has no expiry.

**Cost.** One small message to each member for each SMB logon at a public address.

**Test.** `test_takeover_resets_new_smb_session` in tests/integration/test_public_addresses.py.
