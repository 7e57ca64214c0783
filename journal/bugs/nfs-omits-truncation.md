# A truncation on NFS had no effect

**Found by** an independent test of file data on network storage: a journal that another node had written kept its 34 bytes after a flushed truncation to 0.

**Cause.** Linux's `nfs_setattr` omits a size that equals the host's cached one.

**Fix.** `TruncateFile` revalidates the size first on NFS. The request's reservation keeps a size that is already right from changing.

**Cost.** One `GETATTR` per truncation on NFS.

**Test.** `assert_size_changes_ignore_cached_sizes`, in `test_data_is_coherent_on_nfs`.
