# A directory that was removed and created again gave I/O errors through another node

**Found by** an independent test with random sequential requests through three FUSE mounts.

**Cause.** Without birth times, the new directory had the old one's path and inode number, so a node reused its cached descriptor. The kernel fails every call on that with `EIO`.

**Fix.** On such storage a node checks a cached descriptor when it learns of a later change time of the directory. An I/O error below a cached ancestor repeats the open from the share's root.

**Cost.** One call per directory and node after that directory's metadata has changed and been read again.

**Test.** `test_recreated_directory_is_usable_through_every_node`.
