# A file or directory whose creator's node died stayed private

**Found by** a review (by a model) of the journal, and then reproduced. The client repeated its save through another node, and nobody else could read the document.
Nobody could use such a directory.

**Cause.** A new entry has mode 0600 until its inherited permissions are stored, and the repeated open found an existing entry.

**Fix.** An open that can create and write completes an empty file of its own user that has that mode and the creation marker. A new directory now has the sticky bit too, which tells it from
one that was made private on the storage. Any open by its owner completes it under its name lock, also a creation that then reports the collision. If the daemon owns it, only a repeated creation does.

**Failed attempt.** At first the mode alone was the marker. An independent tester (a model) gave it to a sticky directory with `chmod go-rwx,u-x`, and its owner's open published it.
The directory must now be empty, and have no superseded descriptor.

**With `user.NTACL`.** An independent tester (a model) of saves killed a root daemon after the `chown` of a new directory, or after a later call. That attribute had the digest of the state before the `chown`,
so the daemon's own changes superseded it, and the directory was never completed. The `chown` now comes first, and the attribute has a constant marker digest until the POSIX permissions are stored.
The owner's open completes an empty directory with that digest, if it has the marker's mode or exactly the inherited ACL. So a `chmod` after the interruption stays in effect. Tests: `test_interrupted_directories.py`.

**Cost.** One more `chmod` for each new directory that inherits a descriptor. With `user.NTACL`, also one more `stat` and `listxattr`.

**Kept private.** A directory whose creator has requested a descriptor gets no marker, because the inherited one could be wider. A daemon that does not run as root
knows no owner of such a file, and does not complete it.

**Tests.** `test_repeated_creation_inherits_permissions`, `CreatorCompletesItsInterruptedDirectory` and `DirectoryThatIsMadePrivateOnTheStorageStaysPrivate`.
