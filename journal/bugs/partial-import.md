# An invalid import was applied in part

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** A CSV file in which a new group and a later user had one name was refused, but its first rows had been
applied.

**Cause:** The file is sent in parts, and each part's dry run saw only the stored records. Dry runs also skipped the
rules on passwords.

**Fix:** The node keeps the changes of a file's dry runs for a minute, so each sees those of the earlier parts.
Listing the possible conflicts in the client was rejected: allocated IDs and the last administrator are among them.

**Cost:** The node holds the uncommitted records in memory. If the session moves during the check, the import fails
without a change.

**Test:** `test_import_changes_nothing_if_rows_of_two_requests_conflict` in
tests/integration/administration/test_large_changes.py.
