# A Linux program's old descriptor wrote into a new file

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
An independent tester (a model) showed both with the kernel's client. No fix was attempted. Both have expected failures, as has the refusal of the process's own new open.

**Cost.** The descriptor fails with `EINVAL` instead of following its file. The cache tag has 24 bits instead of 32, and the check of the session 16.

**Tests.** `test_lost_handle_is_not_replaced_with_another_file`, and `test_old_descriptor_does_not_write_to_a_new_file` in tests/kernel. Both failed before, as did `test_stale_descriptor_fails_no_other_programs_open` before its fix.
