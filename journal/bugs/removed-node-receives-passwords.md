# A removed node can receive passwords

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A removed node's certificate stays valid for native clients until the authority is replaced, so its host can receive
passwords.

**Cause.** A native client sends its password to any server with a node's certificate.

**Open.** Revocation does not suffice: a client that reaches one node cannot tell a removed one from the sole survivor. Logons by
challenge and response were designed against the code, and not built:

| Proof from | Objection |
|---|---|
| The NT hash | The removed host has every NT hash, from its replica and its secret. It could then log on as an administrator without waiting for anybody's password. Native logons would also fail after the loss of the secret |
| The stored scrypt key | The same, and a backup alone would suffice to log on |
| A new one-way verifier, as in SCRAM | Existing users get one only when a node sees their password, and nodes of 0.4.0 know none. So a client must still send its password on request, and the removed host can request that |

The last works if a client knows that its cluster never needs the password, for example from a mark in the certificates of a new cluster. An
existing cluster then still needs new files on every client, which is what replacing the authority takes today. It also costs each client
process a slow hash, and each logon a round trip. A client that merely waits for the server's request would pass the test, and protect nobody.

**Expected failure.** `test_removed_node_receives_no_password`.
