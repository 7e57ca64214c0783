# A failed CREATE truncated its file

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** An overwrite with an extended attribute that was reserved, or too large for the storage, failed and left the file empty. A failed
creation left a new file, and creating a stream set attributes of its file without that right.

**Cause.** The front end set the attributes after the open.

**Fix.** They are part of the open. Their names are checked first, an overwrite stores them and the DOS attributes before it truncates, and
a creation that cannot store them removes its entry.

**Cost.** An overwrite is refused if its attributes would fit only after the removal of the file's streams.

**Tests.** The first three in tests/integration/smb/test_stream_conflicts.py.
