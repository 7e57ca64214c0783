# A file whose creator's node died stayed private (open for directories)

**Found by** a review (by a model) of the journal, and then reproduced. The client repeated its save through another node, and nobody else could read the document.

**Cause.** A new entry has mode 0600 until its inherited permissions are stored, and the repeated open found an existing file.

**Fix.** An open that can create and write completes an empty file of its own user that has that mode and the creation marker.

**Still open.** A directory has no marker, so it cannot be told from one that was made private on the storage. A daemon that does not run as root
knows no owner of such a file, and does not complete it either.

**Test.** `test_repeated_creation_inherits_permissions`; its case of a directory is an expected failure.
