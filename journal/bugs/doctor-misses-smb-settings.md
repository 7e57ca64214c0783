# `doctor` missed differences in `[smb]`

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** It passed although one node differed in `smb.leases`, `smb.snapshot_directory` or `smb.additional_port`.

**Cause:** Those keys were not among the compared ones.

**Fix:** They are now.

**Test:** `test_doctor_compares_every_smb_key` in tests/integration/administration/test_storage_health.py.
