# A directory was renamed past the handles of a second mount

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** Two shares reached one volume through two mounts. A directory was renamed through one while its files
were open through the other; a later deletion was acknowledged but not done.

**Cause:** Barriers and the search for open files compare absolute paths, which differ between the mounts.

**Fix:** A barrier is raised for each path that the directory has in the mounts of its file system's shares.
Candidates come from the mount table and, for network storage, from the endings of the path, and are confirmed by the
inode number. A network mount of a subtree whose path in the other mount cannot be guessed that way is not covered in
that direction.

**Cost:** A directory's rename reads the mount table if its file system has several shares.

**Test:** `test_open_files_refuse_a_rename_through_another_mount` in tests/storage/test_share_roots.py.

**The remaining direction.** In the wider mount, such a directory has some path that ends with its path in the narrower one. That *alias pattern* is now a
barrier too. The members answer it with their matching paths in use, and the inode number decides which is the directory. A barrier on the whole other mount
would need no pattern, but would delay all its opens. Handles keep no ancestors, so they cannot be compared by inode number yet. It costs two more rounds
to all members, only if another network mount of that file system has no known path to the directory. `test_open_files_refuse_a_rename_through_a_network_mount_of_a_subtree`.

Each member also waits for its replays below every such path, so a rename through another mount no longer passes the recovery of an interrupted one.
