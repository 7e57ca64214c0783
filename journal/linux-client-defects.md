# Defects of Linux's client that a server can avoid

Each was read in the source of 6.1.197 and 6.12.124, and shown with those kernels. tests/integration/smb/test_linux_leases.py has the node's side of each.

## A reconnection's lease is applied late

`cifs_reopen_file` receives the response, writes the file's dirty pages, and only then stores the lease, without comparing epochs. A break in between is undone.

| Option | Result |
|---|---|
| A response without write caching | The client stops caching its locks without sending them |
| A response with "break in progress", which the client takes for "no change" | It also takes that value for read caching, and then drops its cached locks in the same way |
| Delay the break | Right if the delay suffices, which a long write-back or a retransmission defeats |
| Repeat the break | Right whenever the client applies the lease within 0.5 s of the responses to its writes. But the client sends its locks twice, and a lock from between the two breaks is refused with them |
| Both | Chosen. The delay makes the second effect rare |

The first request that breaks such a lease waits 0.5 to 1 s and a round trip longer. The mark does not move with a connection.

## A write's buffer is encrypted in place

Before 6.10, `cifs_write` sends a write-only descriptor's part of an uncached page at once, if the inode has write caching. After a reconnection it encrypts that ciphertext again.

| Option | Result |
|---|---|
| Do not ask Linux to encrypt | A weaker default |
| Refuse the first such write after a reconnection | It equals an innocent one, and a direct write |
| Deny write caching only for files that are not empty | A new log has the defect once its last page is evicted |
| Deny it to each encrypted write-only open, and break the write caching of a lease that such an open joins | A Kerberos logon names no version, and [no break collects what 6.12 buffers](bugs/linux-buffered-write-replaces-save.md) |
| The same, but a new lease has write caching that its client is not told of | Chosen |

So on 6.1, each `write` of a shell's redirection or of `cp` is a round trip. 6.12 is told of its write caching if its NTLM message names
its version. `cifs_writepage` has the same defect for a page that is reclaimed or migrated during a disconnection; that has not been reproduced.

6.12 does the same to [the new name of a rename or link](bugs/linux-renames-to-ciphertext.md). Its terminator shows that, so the node refuses such a request.

## The open that replaces a lost handle is replayed

With `hard`, 6.12 sends it again on its next connection, without a reconnection. It has no replay flag, because the counter of attempts stays zero; the first fix relied on that flag, and failed.

- If the path has another file, the node no longer resets the connection, which caused such a replay. It refuses each matching open for 5 s.
- For 30 s after a tree connect that replaces a lost one, an open of 6.10 or later is *probed* by a break with epoch 0. An open in progress echoes its state, and a handle answers with its own. If the
  client has a handle that the node does not know, and reconnects neither it nor any other for 5 s, the open is refused.

A replay passes if the version is unknown (Kerberos), or if another handle of that inode is open or has tried to reconnect.

## A lock that is sent again and refused

After replacing a handle, the client sends its locks, and ignores a refusal. The node now closes that handle, so the program's next read or write fails. It recognizes the lock as the first request, other than a query, of the thread that opened.
A lock that another client may have had in between [fails the reads and writes under it](bugs/linux-lock-lost-unnoticed.md).

A disconnected handle with write caching can have locks that only its client knows. So a break waits 3 s for its reconnection. The expiry of a Kerberos ticket makes Linux disconnect in the middle of a break.

## 6.12 reads zeros

If a file has grown since its size was cached, `cifs_fattr_to_inode` raises the size but not the point beyond which netfs assumes zeros. An open for reading is therefore told of no new lease within 3 s of
the file's last change. An open for writing keeps its lease and the defect, because without one its writes are buffered unprotected.

## Not avoided

| Defect | What was tried |
|---|---|
| 6.12 buffers a write without a lease, and an unlock does not send it. Two mounts that update a file under locks lose updates, which probably also explains a malformed SQLite database. Samba shows the same | A break at the unlock would send the pages, but its acknowledgement needs a semaphore that the unlocking thread holds. Answering the unlock before the release would refuse other clients' later locks. `cache=none` passes |
| 6.12 follows a write with `O_SYNC` to an uncached page with a write of the whole page, which has zeros elsewhere. Samba shows the same | It does so without a lease too. The node [refuses that write](bugs/linux-6-12-corrupts-cached-files.md), so the program gets an error. `cache=none` passes |
| A listing in progress ends early at a disconnection, without an error. Samba shows the same | The client does not reconnect a directory, and takes any error of its next query for the end |
| A client without a new Kerberos ticket disconnects at the expiry, and loses its locks after 14 s | It renews a ticket only by disconnecting, so it needs that status, and then equals a dead client. Its descriptor now fails if the lock is still taken |
| `nolease`, a second thread's open, and a dirty mapped page without a lease | The requests equal those of a correct case; see [Linux's lost handles](linux-lost-handles.md#limits). The probe above needs a lease key, and both threads have a handle |
