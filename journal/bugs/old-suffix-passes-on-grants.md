# A rename to `.old` passed its grants on to an unrelated file

**Found by** an independent tester (a model) of permissions. That file then published a private one by replacing it. A read-only mode and revoked entries passed on too.

**Cause.** `.old`, `.orig`, `NAME.tmp` and backups in other directories had been added to the names after which a new file takes all of the document's permissions.

**Fix.** That addition is undone. After those names the new file gets the intersection, and the renamed file never counts as a staging file, so the document stays private.

**Cost.** Such a save drops the document's grants that its directory lacks.

**Test.** `test_renamed_file_passes_on_no_grant` and `test_new_file_gives_a_missing_write_bit_only_to_its_owner`.

**Open.** After `~` or `.bak` in the same directory, the new file still takes the grants. Editors send exactly those requests, and the intersection would lock colleagues out at each save.
