# A reconnection failed for a valid name of its file

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** A durable handle that was opened through a symbolic link, or as `file::$DATA`, could not reconnect, and Linux lost its cached
writes. Neither could one whose share was connected in another case.

**Cause.** The client's path was compared with the resolved one as text, and share names with case.

**Fix.** A path that differs is looked up, and must name the handle's file. Share names are folded.

**Test.** `test_reconnection_accepts_every_name_of_the_file` in tests/integration/smb/test_durable_state.py.
