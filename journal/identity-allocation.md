# Allocating IDs, and the cost of identity changes

## Which UID does a new user get?

The first release counted from 1,000,000. That is where Samba's `autorid` examples begin, so the first new user
read an existing user's private files. A restore of an older backup also reset the counter.

| Option | Verdict |
|---|---|
| Look at the owners in the tree | A full scan is excluded at 400 TB, and a sample proves nothing |
| A random ID per user, from 146 million | Needs no state. But restoring a backup from before an import of 30,000 users, and importing again, collides about six times |
| A counter that follows the clock | An import runs days ahead of any clock slow enough to last |
| **A counter in an unused range, with a random start, which no restore replaces** | Chosen |

SSSD's default range ends at 2,000,200,000, and systemd reserves IDs just below 2^31, so 2,001,000,000 to
2,146,999,999 is free on ordinary sites. The random start separates a cluster from an earlier one on the same
files. The master adds the counter's current value to a restore's own log entry, so no allocation can slip between.

## Root

Giving the administrator an ordinary UID, and nothing else, would take away every file that it created under the
first release, and every directory that root prepares for a share. Keeping UID 0 bypasses all permissions. So an
administrator's token has root's SID, as if Administrators owned those files on Windows, and no other privilege
over data.

## Groups

A share's list, or a group's, grows with the firm, and the first release decoded one for every session after every
change: a node stalled for a second. Membership is therefore stored with the user, as small group numbers that are
never reused, so removing a group rewrites no user. Decoded shares and tokens are cached with the bytes from which
they were built, and a session's check after an unrelated change compares those bytes.

## Wrong passwords

Delaying only the answer to a failure limits nothing: a guesser opens many connections and takes a quick answer for
success. The test itself must wait. Doing that per user would let anyone lock out anyone, so it is per user and host.
That still locked a desktop out while one of its programs repeated an old password, hence the credit that a
successful logon earns.

The keyed hash beside the encrypted NT hash is gone. It could not be recomputed under a new secret, and it protected
nothing: whoever has the secret reads the NT hash too.
