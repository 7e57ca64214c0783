# A stored name that is not UTF-8 could not be moved if its escaped form was too long

**Found by** an independent test of the known issues.

**Cause.** The new name was stored escaped, at three bytes for each one.

**Fix.** A file that keeps its listed name keeps its stored name.

**Test.** `test_move_keeps_a_stored_name_whose_escaped_form_is_too_long`.
