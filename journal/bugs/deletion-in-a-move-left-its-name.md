# A deletion succeeded early in a move, and left its name

**Found by** an independent test of the known issues.

**Symptom.** A new file of that name then got `DELETE_PENDING`.

**Cause.** The move ended the deletion's wait for another client's cached handle.

**Fix.** The move waits instead. Only the late attempts of SIGTERM or a forced drain end that wait, since their
alternative is a disconnection.

**Cost.** A holder that ignores its break delays the move by up to 35 s.

**Test.** `test_deletion_keeps_waiting_for_a_cached_handle` in tests/integration/smb/test_moved_handles.py.
