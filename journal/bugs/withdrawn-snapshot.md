# A withdrawn snapshot was still served

**Found by:** an independent tester (a model) that followed up other testers' leads.

**Symptom:** While one client had a previous version open, new opens followed its directory out of the share, also
after `share refresh`.

**Cause:** A snapshot's root was reused without a check as long as it was referenced.

**Fix:** Each open of a version looks its directory up. The version's file system ID includes that directory's inode
number, so another snapshot of the same name has other keys.

**Cost:** One storage job for each open of a version.

**Test:** `test_withdrawn_snapshot_is_not_served` in tests/integration/smb/test_previous_versions.py.
