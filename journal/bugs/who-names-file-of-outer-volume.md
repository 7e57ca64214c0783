# `who` showed another file's handles for a file on a nested volume

**Found by** an independent test of the operator's tools. `handle close` would then have closed the wrong handle.

**Cause.** The query paired the file's inode number with the share's file system ID.

**Fix.** It uses the ID of the volume that the path enters. `record` shares that query.

**Cost.** One more cached resolution per command.

**Test.** `test_who_finds_a_file_on_a_volume_inside_the_share`.
