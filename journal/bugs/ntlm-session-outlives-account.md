# A domain's NTLM session never expires

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A user who is disabled in the domain keeps an NTLM session until `godwit user disable`.

**Cause.** Only the logon asks the domain. Unlike a ticket, its result has no lifetime.

**Fix.** A node repeats the logon's LDAP queries for the users of its NTLM sessions, in turn. It ends the sessions of a deleted, disabled or expired
account, and gives the others their present groups, as a new ticket would. A locked-out account keeps its sessions, since anybody can cause that.

An expiry like a ticket's was rejected without a trial: a client would need a controller for its new logon, so an outage of the domain would cost its locks.

The first version discarded a whole round at its timeout of 10 s, so with a controller 200 ms away no change ever applied. A round now keeps the answers of its first 5 s, or those
before an error, and the next continues there.

**Cost.** A node with such sessions makes one LDAP connection and at most 64 searches every 15 s. So a change takes 10 minutes to reach a node's 1,250 NTLM users.

**Test.** `test_ntlm_goes_through_winbind`, `IncompleteAnswersOfTheDomainReachEveryNtlmUser`. The 5 s were checked once, through a proxy that delayed LDAP.
