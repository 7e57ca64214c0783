# A refused change of attributes took effect

- **Found by:** an independent tester (a model) who tried scenarios from public bug reports.
- **Symptom:** `SET_INFO` answered `DISK_FULL`, but the time and the attributes had changed, and no watch was notified.
- **Cause:** The times and two extended attributes were set in turn, and an error returned at once.
- **Fix:** The attribute without a visible effect is written first, and a failure restores the times. If that fails, or
  the outcome is unknown, watches are notified.
- **Test:** `tests/storage/test_full_volumes.py`: `test_refused_attribute_change_keeps_the_times`.
