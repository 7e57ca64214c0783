# A restart disconnects a client during the close that it has waited for

**Found by** CI: `test_restart_waits_for_a_share_mode_that_cannot_move[close]` failed once in about ten runs of the suite.

**Symptom.** `node restart` waits for a handle of an SMB client that cannot move. The client closes that handle, and its
connection ends before the response. It does not learn whether its writes were saved.

**Cause.** A close removes its handle from the session's table first, and then syncs and releases it. The drain's
preparation read only that table, so a poll during the close found nothing to wait for. A tree disconnect had the
same gap. An unlock did not.

**Fix.** A handle's locks and share mode count until its close returns (`HandleCloser::GetClosingExclusions`).

**Cost.** A stop or restart also waits for the sync of such a close. Sessions that can move do no further work.

**Test.** `test_restart_waits_for_the_response_that_releases_a_file` blocks the close's sync. Its four cases fail without the fix.
