# A planned move of an address left SMB logons without an answer

**Found by** an independent tester (a model) of the operator's tools, with the `interface` backend.

**Symptom.** In a stop or a forced drain, desktops reconnected before their address had left. Their logons got neither an answer nor a reset, so
their retained locks expired after 14 s.

**Cause.** The next holder resets only the connections that it knows. A holder published them each second, and at a successful logon.

**Fix.** A holder publishes them once more as it stops accepting clients. The next holder applies that list at each of its five announcements, because it can
arrive after the assignment.

**Cost.** One message to each member per released address.

**Test.** `test_planned_move_resets_connection_without_a_session`.
