# Times and attributes were returned without the right to read them

**Found by** smbtorture's `streams.attributes1` (D39).

**Cause.** QUERY_INFO did not check `FILE_READ_ATTRIBUTES`, which MS-SMB2 3.3.5.20.1 requires for the basic, all, network-open and attribute-tag classes.

**Fix.** Those four give `ACCESS_DENIED` without it.

**Cost.** A client must request that right, as it must on Windows. Several of the tests' opens had not.

**Test.** `test_times_and_attributes_need_the_right_to_read_them` in tests/integration/smb/test_metadata.py.
