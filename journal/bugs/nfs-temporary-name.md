# A save on NFS was not atomic

**Found by** a review (by a model) of the manual, and then reproduced with the kernel's NFS client.

**Symptom.** During 100 saves by rename, concurrent stats got `OBJECT_NAME_NOT_**Found by** an independent tester (a model) who checked histories against the promises.`. A crash at that moment would have left no document.
A directory was `DIRECTORY_NOT_EMPTY` after the deletion of its last file, which a program on the host had open.

**Cause.** If its host is using the target, even for a lookup, the NFS client first renames that to a `.nfs` name.

**Fix.** On NFS a replacement has an intent and a hidden link, from which a survivor restores the name. A lookup that misses a known name waits for its
lock. Listings omit `.nfs` names, and a directory's deletion waits up to 5 s for them. If the server refuses the hidden link, the save proceeds without it.

An independent tester (a model) then saved a file under such a name, which listings omitted. Clients now cannot use these names, nor remove one that a crash has left.

**Cost.** Three more syncs and a link for each save on NFS, which fails while the cluster directory's volume is full.

**Tests.** `NfsTest` in `tests/unit/files/name_recovery_test.cc`, and the two tests of files that the NFS client uses in `tests/kernel/test_saves.py`.
