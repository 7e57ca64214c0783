# A close confirmed writes to a replaced file

**Found by** an independent tester (a model) who checked recorded histories.

**Symptom.** A client wrote without a flush, and another replaced the file. The close succeeded, although it discarded the data, if the write went to
a stream or if the session had moved.

**Cause.** A close checked for a replacement only if its descriptor was dirty. A stream has none, and the daemon's own syncs clean it: before a
move, at an eviction, and after a change of size.

**Fix.** A handle remembers the changes since its client's last flush or rename, also through a move. Each sync of a stream ends with that check, and
clearing a stream's delete-pending syncs it.

**Tests.** `test_close_of_moved_handle_reports_replacement`, `test_close_of_stream_reports_replacement` and `test_cancelled_deletion_of_stream_syncs_it`
in `tests/integration/smb/test_failed_saves.py`. `RacesForNamesLoseNoOpenFile` had required such a close to succeed.
