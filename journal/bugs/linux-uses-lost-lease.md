# Linux used a lease that it had lost

**Found by** independent testers (models), of earlier cases and of the Linux client.

**Symptom.** After its node's crash or stop and a reconnection, Linux 6.1 granted `fcntl` locks that another client also got. It
also read stale pages, and wrote them back over another client's saved bytes.

**Cause.** Linux reopens a file only for its next read or write on the wire, and uses the old lease until then. A conflicting request
closed the disconnected handle, which the client never learned.

**Fix.** Linux reopens all files at a reconnection if the share is continuously available, so a node tells it that, and only it: the
handles are not persistent, and other clients could rely on more. Its tree connect is announced to all nodes, which then
defer breaks of its write caching for up to 5 s, since its programs run before the reopens end. An open after a failed reconnection gets no
caching, which makes the client send its locks and read from the server. Mounts that would not reopen get no caching at all.

**Rejected.** A break on the new connection cannot help: the client sends its cached locks with the old file ID, and ignores the error.
Withholding write caching would turn 8 requests for 2,000 small writes into 2,000, and leave the stale reads.

**Gap.** Another tester (a model) let a share mode refuse the open that follows the failed reconnection. Linux then kept its lease, read stale pages, and
wrote one back through a later open. Now the connection remembers the key until an open succeeds, and each failure sends a break, which
costs no lock that the client still has. Test: `test_refused_reopen_discards_the_cache`.

**Cost.** One round trip to all nodes for each of Linux's tree connects. No caching with SMB 2 or `nopersistenthandles`.

**Limit.** While it has no connection, and until its reopen, the client still uses the lease. No message can reach it then.

**Tests.** `test_lock_after_a_crash_excludes_other_clients` and `test_cache_of_a_lost_lease_is_discarded` in
tests/kernel/test_smb_client_defects.py.
