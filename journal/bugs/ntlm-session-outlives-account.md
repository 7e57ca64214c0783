# A domain's NTLM session never expires

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A user who is disabled in the domain keeps an NTLM session until `godwit user disable`.

**Cause.** Only the logon asks the domain. Unlike a ticket, its result has no lifetime.

**Open.** Not attempted.

**Expected failure.** `test_ntlm_session_ends_after_the_domain_disables_its_user`.
