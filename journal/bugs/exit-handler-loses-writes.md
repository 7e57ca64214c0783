# A Python exit handler found its session closed

**Found by** an independent tester (a model) of the fixes to the clients. A buffering log handler lost its
records if `logging` was imported before `godwit`.

**Cause.** The fix for sessions that outlived their process closed them in an `atexit` handler, which ran before
those that were registered earlier.

**Fix.** That step now runs when `atexit` releases its handlers, after the last one. It closes only a session
with an unanswered request, so destructors can use the others. `Handle.close` raises if it finds unsaved writes
in a closed session.

**Tests.** `test_session_is_usable_during_the_exit` in `tests/integration/protocol/test_python_outcomes.py`.
