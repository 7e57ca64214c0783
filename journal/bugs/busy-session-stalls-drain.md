# Busy sessions stalled the others in a drain

**Found by** an independent tester (a model) of the clients and commands. Unrelated sessions got no answer for
up to 16 s, and their `godwit lock` commands were killed.

**Cause.** A round kept all of its sessions quiesced until a timeout that doubled with each failure on the
node.

**Fix.** The timeout doubles per session, and a round with an idle session ends after 0.5 s.

**Tests.** `test_blocked_session_stalls_no_other_in_drain` in `tests/integration/test_waiting_opens.py`.
