# A recursive change of permissions missed a new file

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A file that was created during `acl set --recursive` kept the revoked entries, and the command succeeded.

**Cause.** The creator inherited the permissions that it had looked up, and created the file after the directory's listing.

**Fix.** It compares them again under the directory's addition lock. A change of a directory's permissions waits for that lock before it is answered.

**Cost.** That change waits for a silent node that has added an entry to the directory in its last 10 s.

**Test.** `CreationFollowsADaclThatWasSetBeforeItsFileExisted` in `tests/unit/files/permissions_test.cc`.
