# Clients and commands changed the recycle bin's own directories

**Found by** independent tests of names, of administration and of users' reports.

- `acl set --recursive` opened every user's bin, and with `--owner` it made all their deletions fail.
- Any writer of the share's root could move `#recycle`. Through a second share, a user moved another's directory into her bin, whose expiry deleted it.
- A deletion below any directory named `#recycle` was final, and a repeated `deltree` emptied an inner bin.
- A crash after a mkdir locked users out of the bin.

**Cause.** A bin was known only by its name, in shares that had one, and its stored permissions were trusted.

**Fix.** A bin has a marker, by which every share limits the access to it. Deletions and the expiry repair its directories, also those that 0.4.0 has damaged.
Listings omit an inner bin. See [the design](../recycle-bin.md#protection).

**Cost.** A directory with an inner bin looks empty, and [cannot be deleted](inner-bin-keeps-directory.md) until that bin has expired.

**Test.** `tests/integration/permissions/test_recycle_bin_protection.py`, and the crashes in `tests/storage/test_recycle_failures.py`.
