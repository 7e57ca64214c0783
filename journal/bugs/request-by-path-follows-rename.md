# The removal of a temporary file deleted the document that it was saved to

**Found by** an independent tester (a model) who checked recorded histories, in 28 of 300 rounds without any fault.

**Symptom.** A native rename of `draft` over a document, and a native removal of `draft`, both succeeded. Neither content remained.

**Cause.** A request by path opens a handle, and a handle follows its file's rename.

**Fix.** Such a deletion or rename checks, under the name's lock, that its link still has that name, and otherwise gives `OBJECT_NAME_NOT_FOUND`.

**Cost.** One more round trip for a deletion by path.

**Test.** `RequestByPathTest.DoesNotFollowASave` in `tests/unit/files/name_recovery_test.cc`.
