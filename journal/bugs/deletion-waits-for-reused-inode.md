# A deletion waited for a silent node that had deleted an earlier file with that inode number

**Found by** a developer (a model), who ran `isolation-silent-node` on ext4 instead of tmpfs. It failed 9 of 9 runs with `unrelated_request_delayed`.

**Cause.** A deletion takes a lock whose key has the file's inode number. The master of that key kept its own registration for 10 s after its release. ext4 reuses the number at once, so another node's deletion of a new file waited for that master's death.

**Fix.** That lock's release ends the registration, as a file's removal does. The locks of a file's attributes and of a directory's additions have such keys too, and keep their registrations: one of about 30 delayed requests was an open, whose cause was not examined.

**Cost.** One message to the witness for each such lock on the deleter's own buckets.

**Test.** `DeletionDoesNotWaitForASilentNodeThatHasDeletedItsInodeNumber`, which failed without the fix. The scenario then passed 4 of 4 runs on ext4.
