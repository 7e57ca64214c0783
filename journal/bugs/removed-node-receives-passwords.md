# A removed node can receive passwords

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A removed node's certificate stays valid for native clients until the authority is replaced, so its host can receive
passwords.

**Cause.** A native client sends its password to any server with a node's certificate.

**Open.** Revocation does not suffice: a client that reaches one node cannot tell a removed one from the sole survivor. A logon by
challenge and response remains to be tried.

**Expected failure.** `test_removed_node_receives_no_password`.
