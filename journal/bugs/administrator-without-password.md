# An import left no administrator who could log on

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** A CSV file added an administrator without a password and demoted the only other one.

**Cause:** The count of administrators included those without a password.

**Fix:** A change that takes the role from a user looks for another enabled local administrator who has a password.
The stored count is gone.

**Test:** `test_import_keeps_an_administrator_who_can_log_on` in
tests/integration/administration/test_large_changes.py.
