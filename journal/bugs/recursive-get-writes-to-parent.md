# `get -r` of a path that ends in `..` replaced files in the destination's parent

**Found by** an independent test of the command.

**Cause.** The source's last name was appended to the destination as it was typed.

**Fix.** `RemotePath::Parse` resolves `.` and `..`, as the server does.

**Test.** `test_get_of_a_path_that_ends_in_dots_stays_in_the_destination`.
