# Active Directory

A site with 30,000 users cannot keep a second password for each, and the ACLs of its tree name the
domain's SIDs. The aim was one join for the cluster, and no controller on the path of a logon or an open.

## Domain accounts are ordinary records

| Option | Result |
|---|---|
| Share lists of SIDs, beside those of names | A second list type in the protocol, the command and the stored format |
| A record named `DOMAIN\name` in the tables of users and groups | Chosen. Lists, local groups, `user disable` and `user list` needed no change |

A name is not stable, so a session finds its record by SID, and a logon or lookup that shows a new name
renames the record in every list. An account that takes over a name first moves the former holder to
`DOMAIN\SID`. Without that, a new employee would have inherited the rights of a deleted namesake.

The groups of a ticket are not stored: two sessions of one user can differ, and 30,000 lists of 300 SIDs
would not fit in the reserved database. They travel with the session in a handover.

## First logons

Every change of the reserved database made each node check all its sessions, and authorize every tree again
at its next use. With 500 first logons a second that is continuous, and an open also waits for the transaction in
progress. A first logon only adds records, so its transaction now writes another revision key, which announces
nothing. Both kinds compare both keys, so they remain serializable. Concurrent logons share a transaction of
about 512 keys.

A simulated test registers 30,000 users on three nodes, each on two at once, and asserts that no tree is invalidated.
With a real controller, 2,000 users in 300 groups logged on to two nodes at 500 a second, while a client locked a
range on one of them. The machine had 32 cores and a load of 75 to 90, so the times are upper bounds:

| | Record thread per logon | Lock p50, p99 before | During |
|---|---|---|---|
| Each group's GID read from the store, three times | 1.16 ms | 0.38, 1.9 ms | 0.47, 8.7 ms |
| With a cache of SIDs and IDs | 1.02 ms | 0.24, 0.7 ms | 0.52, 7.4 ms |

**Wrong guess:** that those lookups were most of the time. A profile is flat: wake-ups, allocation, sorting the SIDs
and building the token. The figure includes the connection, the tree connect, the locks, and applying the other node's
transactions. It has not been measured on a quiet machine, or for a whole minute.

**With 24 nodes** all those transactions conflict, and each of about 40 KiB filled a group by itself, so a loser took a whole commit. A transaction whose comparison fails now counts only with its comparisons.
In the simulator, with 0.5 ms per storage call and no processor time, 30,000 first logons at once took 17.0 s and 1,830 commits before, and 4.5 s and 473 afterwards. The losers still compute their batches again,
2,761 times in that run. Comparing single keys would avoid that, but needs a proof for each invariant that spans records, and was not built. No real controller has served such a storm.

**IDs after a restore.** Consecutive allocation would give a user a new UID after an older backup had removed
its mapping, and so take away its own files. A hash of the SID has about three collisions among 30,000 users,
and after a restore could give one user's ID to another. So the allocator, which no restore replaces, reserves
a block of 65,536 IDs for each range of RIDs that appears.

## Replays

The library's replay cache is a file, and a full or blocked state directory would have stopped logons. It is a
memory file instead. It covers one node, and a cluster-wide one would cost each logon a round trip. It is not
needed: SMB proves the session key with each signature. The native protocol proves nothing, so a token
copied from an SMB logon would have opened a session on any other node. Channel bindings prevent that. The library
accepts a token without bindings even if the acceptor has some, so the result's flag is checked too.

## Expiry

The library reports a lifetime that includes the allowed clock skew. A session ends at the ticket's own end
time, unless that had passed at the logon; otherwise a client with a slow clock would loop.

The native protocol got no request for a new ticket. The node resets the connection, and the resume asks for
one. The clients' existing repetition of unanswered requests does the rest, without a timer.

## NTLM

`libwbclient` returns the SIDs with the verdict, but the project links nothing of Samba's. `ntlm_auth` returns
only the session key, so the groups come from `tokenGroups`. That costs a process and an LDAP bind per logon.
