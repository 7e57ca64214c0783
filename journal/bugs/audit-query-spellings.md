# An audit query missed other spellings

**Found by** an independent tester (a model) of permissions: a deletion as `./hr/a`, or through a share's name in decomposed Unicode, was missing from the query
for `hr/a`.

**Cause.** Events have the client's spelling, and the query only folded letter case.

**Fix.** The query resolves `.` and `..`, and folds the names of shares and users as the cluster does. Doing that when reading also covers the existing logs.

**Test.** `test_every_spelling_of_a_path_or_user_matches` in `tests/integration/test_audit_queries.py`.
