# Two commands fail wrongly in a domain

**Found by** an independent test (a model) of an administrator's first use.

**Symptom.** `user remove` refuses a principal name. Without a controller, `domain rotate-password` exits with 5, as for denied
access.

**Cause.** `user remove`, and `user disable` without a controller, look for the record `CORP\anna@corp.test`. The rotation's exit
code was not traced.

**Fix.** `user remove` asks a controller for the SID of a principal name. Without one, it and `user disable` fail with that cause, and
`CORP\anna` works. They do not guess that name, because `anna@corp.test` can be the principal name of another account. The rotation
reported each failure as `LOGON_FAILURE`, and now exits with 1.

**Cost.** One query for the removal of a principal name.

**Tests.** `test_user_remove_takes_a_principal_name`, `test_rotation_without_a_controller_reports_no_denial`.
