# A cached size change truncated another client's saved data

**Found by** an independent tester (a model) of the [fix for cached writes](cached-writes-after-break-timeout.md).

**Symptom.** A client missed a break of write caching for 35 s, and another client saved the file. The first one's writes then failed, but the
end-of-file or allocation size that it had cached truncated the file.

**Cause.** Only a write's reservation checked for an outdated lease.

**Fix.** A size change checks it too. Both do so after their waits, during which the other client can write.

**Test.** `test_cached_size_fails_after_a_timeout_and_a_save` in tests/integration/smb/test_size_changes.py.
