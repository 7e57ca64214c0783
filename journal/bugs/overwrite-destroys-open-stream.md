# An overwrite destroyed an open, locked stream

**Found by** an independent tester (a model) of the SMB front end. Two others saw its side effects.

**Symptom.** An overwrite of a file emptied a stream that another client had open deny-all. A stream that stayed open could then exist twice, in two
cases, and no watch was told of the removal.

**Cause.** The overwrite removed the streams without looking at their records, and usually without the attribute lock.

**Fix.** It holds that lock, which opens of streams need too, and fails with `SHARING_VIOLATION` if a stream is open for data or deletion.
It reports each removal.

**Cost.** Each overwrite takes one more lock and one more storage call, and a probe for each stream.

**Tests.** `test_overwrite_is_refused_while_a_stream_is_open` and `test_overwrite_reports_the_removal_of_a_stream` in
tests/integration/smb/test_stream_conflicts.py.
