# A recursive watch reported names that a saved directory hides

**Found by** an independent test of the fixes of access. The watch was on a directory above the saved one; 0.4.0 has the bug too.

**Cause.** Only the limit of the watched directory applied.

**Fix.** An event's check also applies the limits of its ancestors below that directory.

**Cost.** Events below a limit are checked one by one.

**Tests.** `test_watch_from_above_applies_the_limit_of_a_saved_directory`.
