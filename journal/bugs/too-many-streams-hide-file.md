# A file with too many streams made its directory unlistable

**Found by** two independent tests, of limits and of the specifications.

**Cause.** XFS and tmpfs accept any number of attributes, but `listxattr` fails once their names exceed 64 KiB, and every lookup listed them.

**Fix.** A stream or a client's attribute is refused with `FILE_SYSTEM_LIMITATION` if the names would exceed 62 KiB. A file that is already beyond the limit is read by probing, as on storage that cannot list attributes. Its streams open by their exact names, and deleting some repairs it.

**Test.** `test_many_streams.py`.
