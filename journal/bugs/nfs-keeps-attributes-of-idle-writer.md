# An idle writer on NFS froze its host's view of permissions and streams

**Found by** an independent test of file data on network storage: a removed user still read a file, and a stream's write undid another node's saved one.

**Cause.** While a file is open for writing, `nfs_update_inode` attributes every change to the host's own buffered writes, and keeps the cached extended attributes. It stops doing so once the file has had a direct transfer.

**Fix.** A direct open for writing on NFS is preceded by a direct read of one byte, and a creation is followed by one. A program that reads the file through the node's mount without `O_DIRECT` undoes that until the next direct transfer.

**Cost.** An `OPEN`, a `READ` and a `CLOSE` per open for writing on NFS, and a `READ` per creation.

**Test.** `assert_attributes_are_current_beside_an_idle_writer`, in `test_data_is_coherent_on_nfs`.
