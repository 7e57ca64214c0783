# Suspected faults of access that needed no change

These came from reading the manual and the journal. The last column says what was run; the others were only reasoned about.

| Entry | Why it breaks no promise | Run |
|---|---|---|
| D33: a direct `chmod` reaches stats and listings late | It bypasses the cluster. `share refresh` applies it at once | `test_direct_chmod_applies_to_stats_and_listings_after_a_refresh` |
| J23: a directory of mode 0777 is traversed despite its descriptor | Samba does the same, and Windows checks no traversal. `acl set` also sets the mode, so Godwit's own descriptors apply | `test_directory_acl_holds_for_both_protocols`, `test_both_servers_give_the_same_answers` |
| D34: clients accept a removed node's certificate | It takes that node's private key, and a client has no source for a revocation but the authority. Replacing that is the revocation | |
| D36: a token can be replayed at another node | Over SMB the copy cannot sign. A native token is readable only with a node's private key | `test_seen_token_opens_no_session` |
| D37: a domain's NTLM session does not expire | Nor does it on Windows. An expiry would make Linux's client reconnect and lose its locks. `user disable` ends sessions at once | `test_disabling_a_domain_user_ends_its_sessions`, with a ticket |
| J24: the mechListMIC is optional | SMB 3.1.1 hashes the whole logon. In older dialects, whoever can remove the MIC can also keep the client from getting a ticket | |
