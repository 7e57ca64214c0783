# NTLMv2 without GSSAPI

## Problem

An SMB logon must be checked against the replicated users. Their NT hashes are stored encrypted under
the cluster secret, and are decrypted in memory only. The lookup can suspend, and the user's name is
known only from the last NTLM message.

## Options

| Option | Result |
|---|---|
| gss-ntlmssp, given the hash | Its acceptor looks the user up by itself, and passes only a key file's name to that lookup; the other source is winbind. This comes from reading its `gssntlm_accept_sec_context` and pull request 35; it was not run |
| gss-ntlmssp with a key file | The file holds hashes that are as good as passwords, and must follow every change of a user. A one-line file per logon needs the name first, so the AUTHENTICATE parser would be written anyway |
| winbind | A Samba daemon on every node, with its own user database |
| NTLMv2 on OpenSSL | Chosen. `ntlm.cc` has the message layouts and the order of the HMAC calls. OpenSSL supplies MD5, HMAC, RC4, the key derivation, and the DER codec for SPNEGO |

The cost is that Kerberos does not come with it. It would be a second mechanism in `Authenticator`,
through GSSAPI with a keytab. The mechListMIC must then become mandatory when the client's first
choice is not selected.

## Decisions

An unknown user is refused instead of being mapped to the guest: a typing error would otherwise give
an unsigned session. An anonymous logon succeeds without a guest share, because the share is not
known yet, but its connection keeps the unauthenticated limits until a share admits it.
