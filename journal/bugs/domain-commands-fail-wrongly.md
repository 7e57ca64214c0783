# Two commands fail wrongly in a domain

**Found by** an independent test (a model) of an administrator's first use.

**Symptom.** `user remove` refuses a principal name. Without a controller, `domain rotate-password` exits with 5, as for denied
access.

**Cause.** `user remove`, and `user disable` without a controller, look for the record `CORP\anna@corp.test`. The rotation's exit
code was not traced.

**Open.** Not attempted.

**Expected failures.** `test_user_remove_takes_a_principal_name`, `test_rotation_without_a_controller_reports_no_denial`.
