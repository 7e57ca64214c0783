# A share's root was deleted through an enclosing share

**Found by:** an independent tester (a model) of file semantics.

**Symptom:** A client of the outer share deleted the empty root of a connected share, whose creates then failed.

**Cause:** A deletion was refused only for the root of the handle's own share.

**Fix:** It is refused for the directory of every share, connected or not.

**Test:** `test_the_root_of_a_share_cannot_be_deleted_through_another` in tests/storage/test_share_roots.py.
