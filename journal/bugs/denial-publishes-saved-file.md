# A denial on a saved file opened it below a closed directory

**Found by** the sweep of access with POSIX ACLs (seed 139 of 200), in an independent test of the fixes of access.

**Cause.** The result of a save is protected, and only a hidden bit says that nobody has chosen it. Any change of the DACL cleared that bit.

**Fix.** The bit stays if the grants do.

**Cost.** Setting exactly the same grants no longer makes them chosen. Changing one grant still makes all of them so.

**Test.** `test_denial_keeps_a_saved_file_behind_its_closed_directory`.
