# A break was lost with one of a lease's connections

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** A lease had handles on two connections. The one that carried its break was lost, and the client kept its read cache.

**Cause.** A break was sent once, through the lease's first handle.

**Fix.** A lease keeps its last unacknowledged break, and the end of a session sends it again through another. A client can so get a
break twice, with one epoch.

**Test.** `test_break_is_repeated_on_another_connection` in tests/integration/smb/test_break_delivery.py.
