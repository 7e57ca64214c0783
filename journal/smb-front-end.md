# The SMB front end

The numbers here come from a 32-core host with a load average of 140 to 210. They selected between
options, and are not results. CPU times and fault counts are more reliable than the rates.

## Buffers in progress

`smbclient get` was slower than with Samba (210 against 281 MiB/s). A profile showed page faults: the
client keeps 16 MiB of reads in progress, the native limits admitted all of it, and glibc returned
the freed buffers to the kernel. Signed transfers of 1 GiB, three runs each:

| In progress, unsent | Get: page faults | Get: server CPU, s | Get, MiB/s | Put, MiB/s |
|---|---|---|---|---|
| 16 MiB, 4 MiB | 311,952 / 367,644 / 294,813 | 3.31 / 2.97 / 2.48 | 215 / 252 / 283 | 358 / 420 / 405 |
| 3 MiB, 1 MiB (chosen) | 1,217 / 7,368 / 4,263 | 1.89 / 1.59 / 1.84 | 418 / 469 / 434 | 449 / 388 / 324 |

The two limits were changed together. Storage with a high latency gets three concurrent 1 MiB
operations per connection; that cost was not measured.

## Signing and encryption

`openssl speed` on 1 MiB gave 0.90 GB/s for AES-CMAC, 1.45 GB/s for HMAC-SHA256 (with SHA
instructions) and 3.20 GB/s for AES-128-GCM. The server therefore prefers HMAC-SHA256. AES-GMAC was
implemented first, on the assumption that `smbclient` was using it. A test that forced it showed that
Debian's build does not offer it. An unverified algorithm that newer Windows versions would select
could fail every one of their logons, so it was removed.

Encryption is cheaper than signing, so speed is not why it was optional at first: requiring it refuses
guests and SMB 2 clients. That left every desktop's data readable, because clients encrypt only when the
server asks. The default is now a third mode, which asks each client that has negotiated a cipher.
SMB 3.0 has only AES-CCM, so that was added; it uses OpenSSL, and its speed was not measured. A signed
but unencrypted request in such a session is refused, because its response would be plaintext too.

A session's keys now outlive its logoff. Otherwise the next encrypted frame of a session that a
reconnection had replaced could not be decrypted, and would reset a connection that other sessions use.

After a logoff the server has no key. An unsigned `USER_SESSION_DELETED` made `smbtorture` report
`ACCESS_DENIED`; it accepts a response that repeats the request's signature.

## Attributes

| Option | Result |
|---|---|
| Map hidden, system and archive to execute bits | Not tried: it changes what POSIX programs see, and has no room for a creation time |
| Read an extended attribute in every open | Not tried: one more system call for native clients, which have no such attributes |
| Read it for the handles that ask, and write it only when it differs from the defaults | Chosen |

A write must set the archive attribute, also through the native protocol. Instead of a check in each
write, the stored value has the modification time at which it was stored.

## Security descriptors

With `NOT_SUPPORTED` for every descriptor, seven of nine `delete-on-close-perms` tests failed. Accepting
and dropping descriptors would tell a user that a file is protected when it is not. Mapping them to
permission bits, and refusing what those cannot express, leaves two failures.

## Copies against Samba

With the smaller limits, and with large frames received in place (not measured alone), two runs of
1 GiB on two nodes gave these ratios to the better Samba: signed, 1.27 for put and 1.24 for get;
encrypted, 1.13 and 1.35. Samba's own runs differed by up to 33%.

## Attribute-only compounds

Windows reads a file's attributes with one compound: CREATE without data access, QUERY_INFO and CLOSE.
That cost a record open and close, a cached descriptor, and a second read of the attributes. Such a
compound now gets a snapshot: one lookup, one probe of the record, and a check of the name.

The native `stat` could not be reused, because it shows a delete-pending name, where an open must fail.
The probe alone is not enough either: a file can be delete-pending during the lookup and gone at the
probe. Every unusual case falls back to a handle, so the snapshot decides only success and the errors of
the lookup and the access check.

`office-peak` over SMB, on a host with a load average of 65:

| | Before | After |
|---|---|---|
| Storage calls per request, slow storage, 2 nodes, one run | 16.3 | 14.6 |
| Processor time per request on tmpfs, 3 nodes, us, three alternating runs | 130, 133, 130 | 125, 131, 132 |

So it saves a tenth of the calls, and no measurable processor time. Version 0.1.0 took 113, 109 and 120 us
in the same runs. A profile attributes most of that difference to listing extended attributes, to name
handling and to rescans of directories, and a fifth to sessions, SMB and the network.

## smbtorture 4.25

smbtorture 4.25.4 against three nodes on ext4, with one share per test and signing required, passes 452 of 465 tests;
release 0.2.0 passed 431. These 465 are the tests that Samba 4.25 passes, without those that need multichannel,
compression, snapshots, special share settings or Samba's test builds. [The manual](../docs/internals/smb.md#smbtorture)
lists the failures.

Up to two more failed intermittently, such as `durable-v2-open.open-oplock`: a new file got no write caching. The first guess
was another node's delegation on a reused inode number. A log of each reduced grant showed a handle on the same node instead,
which had removed the previous file and still had its claim. With three clients that create and delete files through one node,
181 of 4,500 opens got no write caching. Since such a handle is ignored, none of 18,000 did.

The goal of 455 is missed. Eight of the 13 failures contradict a documented rule about owners, locks, appends or saves, and one is
the test's own fault. Three of the other four would be needed:

| Test | Why it stays |
|---|---|
| `streams.attributes1` | The refusal [protects nothing](bugs/attributes-read-without-right.md) |
| `lease.v2_complex1` | A client's oldest connection can be a dead one, and a break on it can overtake the grant |
| `getinfo.getinfo_access`, `name-mangling.mangle` | A short name that no open accepts would pass the first, and be a wrong answer. Real ones need a stored table per directory |
