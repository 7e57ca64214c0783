# A Linux program's old descriptor wrote into a new file

A [later design](../linux-lost-handles.md) has replaced these fixes.

**Found by** an independent tester (a model) of saves, with the kernel's client.

**Symptom.** A program had a file open, and another client replaced or rotated it. After the next stop, drain or crash of the mount's node, the old descriptor read the
new file, and its writes replaced that file's data.

**Cause.** The rename ends handle caching, so the reconnection fails, and Linux opens the old path again. Only a handle with write caching had a tag that restricted this open.

**Fix.** Each file ID of a Linux client also has a 23-bit hash of the file's identity (src/frontend/smb/file_id.h). The open that follows a failed reconnection is closed again and
refused if it has reached another file. Only the disposition `OPEN` is refused, because any other may have had an effect. The hash is forgotten 5 s after the first refusal,
unless the client retries its old handle, because a mount with `noserverino` uses one lease key for all files of a name.

**A regression,** which an independent tester (a model) found: other programs' new opens with that key got `EINVAL` too, with `noserverino` for as long as the old descriptor was used. Only the process of a
failed reconnection is refused now. Its own new open still can be: refusing only once would let another thread's open take the replacement's refusal.

**Open.** The lease key links the two requests, so nothing is checked with `smb.leases = false`, or for a handle of 0.2.0. Without birth times, a new file with the old inode number has the same hash.
An independent tester (a model) showed both with the kernel's client. The attempts are below. Both have expected failures, as has the refusal of the process's own new open.

**Cost.** The descriptor fails with `EINVAL` instead of following its file. The cache tag has 24 bits instead of 32, and the check of the session 16.

**Tests.** `test_lost_handle_is_not_replaced_with_another_file`, and `test_old_descriptor_does_not_write_to_a_new_file` in tests/kernel. Both failed before, as did `test_stale_descriptor_fails_no_other_programs_open` before its fix.

## Failed attempt: a reused inode number

The creation marker ends with the creator's open, and the stored creation time is passed on with the name, so neither identifies a file. `FS_IOC_GETVERSION` returned the inode's
generation on ext4, which has birth times anyway, and `ENOTTY` on FUSE and on the NFS client of Linux 6.1. `name_to_handle_at` distinguished two files with one inode number on all three.

A patched daemon used a hash of that handle wherever `statx` reported no birth time. With the kernel's client on the tests' FUSE storage, all 12 writes of the old descriptor were then refused.
But a FUSE server need not give a file the same handle on each mount. With one bindfs mount for each of two nodes, the open that replaced the lost handle of an *unchanged* file
through the other node got `INVALID_PARAMETER`, and succeeded without the patch. Descriptors would thus fail after a failover on such storage, so the patch was dropped.

**Not tried.** Using the handle only on NFS, where the server assigns it. That needs a field in `FileMetadata` and another call for each query, and leaves FUSE as it is.

## Failed attempt: no leases

A packet capture of Linux 6.1 showed these requests for the old descriptor after a stop:

| Configuration | Requests |
|---|---|
| `smb.leases = false`, `vers=2.0` | A reconnection (`DHnC`) that fails, then an open, both with the program's process ID |
| `nolease` | Only an open, from another process ID, before the program uses its descriptor |

In each case, that open's fields and contexts equal those of the program's first open. With `nolease` it presents no earlier file ID, so a server could refuse it only by refusing new opens too: no fix exists.

For the other two, a patched daemon tagged handles without a lease key, and checked the next open with the process ID and path of a failed reconnection. In a program with one thread, all 20 writes were
refused and its next open succeeded. But all threads send one process ID. When another thread kept opening the name, one of its ordinary opens got `EINVAL` in place of the replacement, and the old
descriptor then overwrote the new file, for 12 of 12 files. Checking every such open for 5 s, as for a lease key, would instead refuse the program's own new opens of that name. The patch was dropped.
