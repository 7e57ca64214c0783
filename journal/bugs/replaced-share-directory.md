# Connected clients kept a share's replaced directory

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After a restored directory was exchanged for the damaged one and `share refresh` had run, a connected
session still read and saved in the damaged one.

**Cause:** A tree kept its root descriptor for as long as the share's options were unchanged.

**Fix:** A tree connects again if its root's path has not been checked within `--max-cache-age` or since a `share
refresh`, or if the periodic check of network storage has found another directory.

**Cost:** On a local volume, one storage job per share and node every `--max-cache-age`, which is every request if
that is 0.

**Test:** `test_a_connected_session_follows_a_replaced_directory` in tests/storage/test_share_roots.py.
