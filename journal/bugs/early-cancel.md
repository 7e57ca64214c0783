# A CANCEL that preceded its request's wait was ignored

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** An open whose `CANCEL` followed it at once kept waiting for a lease break.

**Cause.** A request could be cancelled only once it waited. The same held for `CHANGE_NOTIFY`, and for a compound's later requests.

**Fix.** A connection remembers a `CANCEL` for each open, watch and blocking lock from the arrival of its frame. Such a request fails with
`CANCELLED` if it would wait.

**Tests.** The two tests of `CANCEL` in tests/integration/smb/test_break_delivery.py.
