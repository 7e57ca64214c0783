# Times and attributes are returned without the right to read them

**Found by** smbtorture's `streams.attributes1` (D39).

**Cause.** QUERY_INFO does not check `FILE_READ_ATTRIBUTES`, which MS-SMB2 3.3.5.20.1 requires for the basic, all, network-open and attribute-tag classes.

**Fix, undone.** Those four gave `ACCESS_DENIED` without it, and that test passed. An independent tester (a model) then showed that libsmbclient
could no longer append through a write-only descriptor. The refusal protects nothing, because the response to the same handle's CREATE has those fields.

**Test.** `test_handle_with_only_write_access_gets_all_information` in tests/integration/smb/test_metadata.py.
